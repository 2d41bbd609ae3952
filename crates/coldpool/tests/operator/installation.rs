//! What a user builds: the dependencies of the program and of the client, and the README's command.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result};

use crate::support::{get_repository_path, run_command};

/// The crates that are compiled into `package` with all its features.
fn list_dependencies(package: &str) -> BTreeSet<String> {
    let mut command = Command::new(env!("CARGO"));
    command.args([
        "tree",
        "--frozen",
        "--edges=normal",
        "--prefix=none",
        "--all-features",
        "--package",
        package,
    ]);
    let text = run_command(command.current_dir(get_repository_path("."))).assert_success();
    text.lines().filter_map(|line| line.split(' ').next()).map(str::to_owned).collect()
}

#[test]
fn the_program_links_the_stand_in_vm_but_not_the_benchmarks_and_the_fault_harness() {
    let dependencies = list_dependencies("coldpool");
    assert!(dependencies.contains("coldpool-testbed"));
    assert!(!dependencies.contains("coldpool-sim") && !dependencies.contains("plotters"), "{dependencies:?}");
}

#[test]
fn a_vmm_links_nothing_that_only_the_operator_needs() {
    for package in ["coldpool-client", "coldpool-capi", "coldpool-preload"] {
        let dependencies = list_dependencies(package);
        assert!(dependencies.contains("coldpool-protocol"));
        for name in ["coldpool-operator", "coldpool-service", "serde_json", "clap", "toml", "tracing"] {
            assert!(!dependencies.contains(name), "{package} depends on {name}");
        }
    }
}

#[test]
#[ignore = "builds the last commit in release mode; .ci/run runs this test"]
fn cargo_install_as_in_the_readme_yields_a_program_with_its_preload_library() -> Result<()> {
    let readme = fs::read_to_string(get_repository_path("README.md"))?;
    let script = readme.lines().find(|line| line.starts_with("cargo install --git"));
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let mut command = Command::new("sh");
    command.args(["-c", script.context("README.md has no `cargo install --git` command")?]);
    command.current_dir(get_repository_path(".")).env("CARGO_INSTALL_ROOT", root.path());
    run_command(command.env("CARGO_TARGET_DIR", root.path().join("target"))).assert_success();
    fs::remove_dir_all(root.path().join("target"))?;

    let mut command = Command::new(root.path().join("bin/coldpool"));
    command.args(["run", "--socket"]).arg(root.path().join("pool.sock")).args(["cat", "/proc/self/maps"]);
    let mappings = run_command(&mut command).assert_success();
    assert!(mappings.contains("/memfd:"), "the embedded library was not loaded: {mappings}");
    Ok(())
}
