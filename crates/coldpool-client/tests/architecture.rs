//! Checks the structure of the client's source: its layers, the absence of import cycles, and the modules without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use syn::visit::{self, Visit};
use syn::{Attribute, ExprMethodCall, ImplItemFn, ItemFn, ItemMod, ItemUse, UseTree};

/// Any module may import these.
const COMMON_MODULES: [&str; 6] = ["addresses", "error", "fault", "page_state", "standard_error", "sync"];
/// Every other top-level module, with those that it may import.
const LAYERS: [(&str, &[&str]); 9] = [
    ("allowance", &[]),
    ("heuristics", &[]),
    ("memory", &[]),
    ("store", &["allowance"]),
    ("core", &["allowance", "heuristics"]),
    ("shard", &["allowance", "heuristics", "memory", "store"]),
    ("runtime", &["allowance", "core", "heuristics", "memory", "shard", "store"]),
    ("client", &["allowance", "core", "memory", "runtime", "shard"]),
    ("vm_memory", &["client"]),
];
/// They do no I/O and read no clock.
const PURE_MODULES: [&str; 6] = ["addresses", "allowance", "core", "fault", "heuristics", "page_state"];
/// Prefixes of the paths through which a module could do either. Some of them only lead to a function that does.
const IMPURE_PATHS: [&str; 17] = [
    "coldpool_linux",
    "coldpool_protocol::Channel",
    "crate::error",
    "crate::standard_error",
    "crate::sync",
    "eprintln",
    "println",
    "rustix",
    "std::env",
    "std::fs",
    "std::io",
    "std::net",
    "std::os",
    "std::process",
    "std::sync::mpsc",
    "std::thread",
    "std::time::SystemTime",
];
/// A constant, although its crate makes system calls.
const PURE_EXCEPTION: &str = "coldpool_linux::HUGE_PAGE_SIZE";

type ModulePath = Vec<String>;

/// What one file refers to outside its tests.
#[derive(Default)]
struct References {
    paths: Vec<ModulePath>,
    child_modules: Vec<String>,
    calls_elapsed: bool,
}

fn is_test_only(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

impl References {
    fn add_use_tree(&mut self, prefix: &[String], tree: &UseTree) {
        let append = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add_use_tree(&append(&path.ident), &path.tree),
            UseTree::Name(name) => self.paths.push(append(&name.ident)),
            UseTree::Rename(rename) => self.paths.push(append(&rename.ident)),
            UseTree::Glob(_) => self.paths.push(prefix.to_vec()),
            UseTree::Group(group) => group.items.iter().for_each(|item| self.add_use_tree(prefix, item)),
        }
    }

    fn parse_source(source: &str) -> Self {
        let mut references = Self::default();
        references.visit_file(&syn::parse_file(source).unwrap());
        references
    }

    fn list_impure_references(&self) -> Vec<String> {
        let is_impure = |path: &String| {
            let has_prefix = |prefix: &&str| path == prefix || path.starts_with(&format!("{prefix}::"));
            path.ends_with("Instant::now") || IMPURE_PATHS.iter().any(has_prefix) && path != PURE_EXCEPTION
        };
        let paths = self.paths.iter().map(|path| path.join("::")).filter(is_impure);
        paths.chain(self.calls_elapsed.then(|| "elapsed".to_owned())).collect()
    }
}

impl Visit<'_> for References {
    fn visit_item_use(&mut self, item: &ItemUse) {
        if !is_test_only(&item.attrs) {
            self.add_use_tree(&[], &item.tree);
        }
    }

    fn visit_item_mod(&mut self, item: &ItemMod) {
        if !is_test_only(&item.attrs) {
            assert!(item.content.is_none(), "module {} needs a file of its own", item.ident);
            self.child_modules.push(item.ident.to_string());
        }
    }

    fn visit_item_fn(&mut self, item: &ItemFn) {
        if !is_test_only(&item.attrs) {
            visit::visit_item_fn(self, item);
        }
    }

    fn visit_impl_item_fn(&mut self, item: &ImplItemFn) {
        if !is_test_only(&item.attrs) {
            visit::visit_impl_item_fn(self, item);
        }
    }

    fn visit_local(&mut self, local: &syn::Local) {
        if !is_test_only(&local.attrs) {
            visit::visit_local(self, local);
        }
    }

    /// `pub(super)` imports nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        let names: ModulePath = path.segments.iter().map(|segment| segment.ident.to_string()).collect();
        if names != ["self"] {
            self.paths.push(names);
        }
        visit::visit_path(self, path);
    }

    fn visit_expr_method_call(&mut self, call: &ExprMethodCall) {
        self.calls_elapsed |= call.method == "elapsed";
        visit::visit_expr_method_call(self, call);
    }
}

fn find_source_file(module: &[String]) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(module.join("/"));
    let paths = [path.with_extension("rs"), path.join("mod.rs"), path.join("lib.rs")];
    paths.into_iter().find(|path| path.is_file()).unwrap_or_else(|| panic!("{module:?} has no file"))
}

/// Every module of the library, from its root on.
fn parse_modules() -> BTreeMap<ModulePath, References> {
    let (mut modules, mut unparsed) = (BTreeMap::new(), vec![ModulePath::new()]);
    while let Some(module) = unparsed.pop() {
        let references = References::parse_source(&fs::read_to_string(find_source_file(&module)).unwrap());
        unparsed.extend(
            references.child_modules.iter().map(|child| [&module[..], std::slice::from_ref(child)].concat()),
        );
        modules.insert(module, references);
    }
    modules
}

/// For each module, the other modules that it names. One that re-exports an item counts as importing it.
fn build_import_graph() -> BTreeMap<ModulePath, BTreeSet<ModulePath>> {
    let modules = parse_modules();
    let resolve_path = |module: &ModulePath, path: &ModulePath| {
        let is_relative = ["self", "super", "crate"].contains(&path[0].as_str())
            || path.len() > 1 && modules[module].child_modules.contains(&path[0]);
        let mut target = module.clone();
        for name in path.iter().filter(|_| is_relative) {
            match name.as_str() {
                "crate" => target.clear(),
                "super" => _ = target.pop(),
                "self" => {}
                _ if modules[&target].child_modules.contains(name) => target.push(name.clone()),
                _ => break,
            }
        }
        (target != *module).then_some(target)
    };
    let list_imports =
        |module| modules[module].paths.iter().filter_map(|path| resolve_path(module, path)).collect();
    modules.keys().map(|module| (module.clone(), list_imports(module))).collect()
}

/// Returns the nodes that lie on a cycle, or between two.
fn find_cyclic_nodes<T: Ord + Clone>(mut graph: BTreeMap<T, BTreeSet<T>>) -> Vec<T> {
    loop {
        let previous = graph.clone();
        graph.retain(|node, targets| {
            targets.iter().any(|target| previous.contains_key(target))
                && previous.values().any(|targets| targets.contains(node))
        });
        if graph.len() == previous.len() {
            return graph.into_keys().collect();
        }
    }
}

#[test]
fn no_file_is_part_of_an_import_cycle() {
    let modules: Vec<_> =
        find_cyclic_nodes(build_import_graph()).iter().map(|module| module.join("::")).collect();
    assert!(modules.is_empty(), "these modules import each other: {modules:#?}");
}

#[test]
fn each_module_imports_only_the_layers_below_it() {
    for (module, imports) in build_import_graph() {
        let Some(name) = module.first().map(String::as_str) else { continue };
        let layer = LAYERS.iter().find(|(other, _)| *other == name).map(|(_, permitted)| *permitted);
        assert!(layer.is_some() || COMMON_MODULES.contains(&name), "module {name} has no layer");
        for import in imports {
            let is_permitted = import.first().map(String::as_str).is_some_and(|target| {
                target == name
                    || COMMON_MODULES.contains(&target)
                    || layer.unwrap_or_default().contains(&target)
            });
            assert!(is_permitted, "{} imports crate::{}", module.join("::"), import.join("::"));
        }
    }
}

#[test]
fn core_does_no_io_and_reads_no_clock() {
    let modules = parse_modules();
    for name in PURE_MODULES {
        assert!(modules.contains_key(&vec![name.to_owned()]), "there is no module {name}");
        for (module, references) in
            modules.iter().filter(|(module, _)| module.first().is_some_and(|first| first == name))
        {
            let paths = references.list_impure_references();
            assert!(paths.is_empty(), "{} uses {paths:?}", module.join("::"));
        }
    }
}

#[test]
fn checks_find_planted_violations() {
    let graph = [(1, vec![2]), (2, vec![3]), (3, vec![2, 4]), (4, vec![])];
    assert_eq!(
        find_cyclic_nodes(graph.map(|(node, targets)| (node, BTreeSet::from_iter(targets))).into()),
        [2, 3]
    );
    let source = "use std::{fs::File, time::Instant}; fn run() { Instant::now().elapsed(); }
        #[cfg(test)] fn help() { std::thread::yield_now(); }";
    assert_eq!(
        References::parse_source(source).list_impure_references(),
        ["std::fs::File", "Instant::now", "elapsed"]
    );
}
