//! Chooses which pages share a block at [`CompressionProfile::Dense`].
//!
//! Pages are the vertices of a graph. An edge joins two pages that have a feature in common or are
//! adjacent in one owner's memory, and its weight estimates the gain of storing them together. As in
//! Kruskal's algorithm, clusters merge along the edges, heaviest first. A fault decodes its whole block, so they
//! merge only if the estimated saving pays for the added decoding time, and only while they fit in a block.
//! `journal/similar-pages.md` and `journal/block-size.md` have the measurements behind the constants.

mod sketch;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::{iter, mem};

use sketch::FEATURE_COUNT;
pub use sketch::Sketch;
pub(crate) use sketch::hash_cells;

use crate::CompressionProfile;

/// Weight of the edge between adjacent pages, in units of complexity. A sequential restore decodes a block
/// once for each run of its pages, so a lower weight gains compression and slows that restore.
const ADJACENCY_WEIGHT: u32 = 300;

/// What a page costs to store and to decode whatever its content, in units of complexity.
const FIXED_COMPLEXITY: u32 = 200;

/// Pages that share a feature also share many strings that are too short for their sketches.
const SHARED_COMPLEXITY_FACTOR: u32 = 6;

/// The increase of [`Cluster::get_decoding_cost`] that one unit of estimated saving pays for. This is the
/// trade-off between the ratio and fault latency.
static MAX_COST_PER_SAVING: std::sync::LazyLock<u32> =
    std::sync::LazyLock::new(|| std::env::var("COST").map_or(9, |text| text.parse().unwrap()));

/// Bits of a page's index in an [`Edge`].
const INDEX_BITS: u32 = 24;

#[derive(Clone, Copy, Debug)]
pub struct PageSummary {
    pub sketch: Sketch,
    /// Identifies the set of VMs that reference the page.
    pub owner: u64,
}

/// Partitions `pages`, given in owner and address order, into blocks of indexes into `pages`.
/// No block exceeds `CompressionProfile::Dense.get_pages_per_block()`. Indexes ascend within a block, and blocks are
/// in the order of their first indexes.
///
/// Takes O(n log n) time and allocates at most 96 bytes per page, including the result.
/// Panics if there are more than 2^24 pages.
pub fn arrange_pages(pages: &[PageSummary]) -> Vec<Vec<u32>> {
    assert!(pages.len() <= 1 << INDEX_BITS);
    let mut clusters = Clusters::new(pages);
    for edge in find_edges(pages) {
        clusters.try_merge(edge.get_indexes(), edge.get_weight());
    }

    // Unrelated clusters that follow each other may share a block too, which amortizes its headers.
    let mut block_roots = Vec::new();
    for index in iterate_vertices(pages) {
        if clusters.get_root(index) == index
            && !block_roots.last().is_some_and(|&root| clusters.try_merge([root, index], ADJACENCY_WEIGHT))
        {
            block_roots.push(index);
        }
    }
    let mut blocks = block_roots.into_iter().map(|root| clusters.get_members(root).collect()).collect();
    add_empty_pages(pages, &mut blocks);
    blocks.iter_mut().for_each(|block| block.sort_unstable());
    blocks.sort_unstable();
    blocks
}

/// Yields the indexes of the pages whose sketch is not empty.
fn iterate_vertices(pages: &[PageSummary]) -> impl Iterator<Item = u32> {
    (0..).zip(pages).filter(|(_, page)| !page.sketch.is_empty()).map(|(index, _)| index)
}

/// Gives the unused page indexes of short `blocks`, which take as much table space as used ones, to their owner's
/// pages with an empty sketch. The rest of those pages get blocks of their own.
fn add_empty_pages(pages: &[PageSummary], blocks: &mut Vec<Vec<u32>>) {
    let pages_per_block = CompressionProfile::Dense.get_pages_per_block();
    let mut queues = BTreeMap::<u64, VecDeque<u32>>::new();
    for (index, page) in (0..).zip(pages).filter(|(_, page)| page.sketch.is_empty()) {
        queues.entry(page.owner).or_default().push_back(index);
    }
    for block in blocks.iter_mut() {
        if let Some(queue) = queues.get_mut(&pages[block[0] as usize].owner) {
            block.extend(queue.drain(..queue.len().min(pages_per_block - block.len())));
        }
    }
    for queue in queues.values_mut() {
        blocks.extend(queue.make_contiguous().chunks(pages_per_block).map(<[_]>::to_vec));
    }
}

/// The complement of the weight, then the indexes of two pages. Heavier edges sort first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Edge(u64);

impl Edge {
    fn new(pages: &[PageSummary], indexes: [u32; 2], is_adjacent: bool) -> Self {
        let [left, right] = indexes.map(|index| &pages[index as usize]);
        let complexity = left.sketch.get_complexity().min(right.sketch.get_complexity()) + FIXED_COMPLEXITY;
        let is_shared = |feature| right.sketch.get_features().any(|other| other == feature);
        let weight = left.sketch.get_share(complexity, is_shared)
            + u32::from(is_adjacent && left.owner == right.owner) * ADJACENCY_WEIGHT;
        Self(
            indexes.into_iter().fold(!u64::from(weight), |bits, index| bits << INDEX_BITS | u64::from(index)),
        )
    }

    fn get_weight(self) -> u32 {
        (!self.0 >> (2 * INDEX_BITS)) as u32
    }

    fn get_indexes(self) -> [u32; 2] {
        [self.0 >> INDEX_BITS, self.0].map(extract_index)
    }
}

#[expect(clippy::cast_possible_truncation, reason = "the index is in the low bits")]
fn extract_index(bits: u64) -> u32 {
    bits as u32 % (1 << INDEX_BITS)
}

/// Returns the edges, heaviest first. The pages that have one feature form a path rather than a clique,
/// which bounds the edges at `FEATURE_COUNT + 1` per page.
fn find_edges(pages: &[PageSummary]) -> Vec<Edge> {
    // To save memory, an element is first a feature followed by the index of a page that has it.
    let mut edges = Vec::with_capacity(pages.len() * (FEATURE_COUNT + 1));
    for (page, index) in pages.iter().zip(0..) {
        edges
            .extend(page.sketch.get_features().map(|feature| Edge(u64::from(feature) << INDEX_BITS | index)));
    }
    edges.sort_unstable();
    let mut edge_count = 0;
    for index in 1..edges.len() {
        let occurrences = [edges[index - 1].0, edges[index].0];
        if occurrences[0] >> INDEX_BITS == occurrences[1] >> INDEX_BITS {
            edges[edge_count] = Edge::new(pages, occurrences.map(extract_index), false);
            edge_count += 1;
        }
    }
    edges.truncate(edge_count);

    let adjacent_pairs = iterate_vertices(pages).zip(iterate_vertices(pages).skip(1));
    edges.extend(adjacent_pairs.map(|pair| Edge::new(pages, pair.into(), true)));
    edges.sort_unstable();
    edges.dedup();
    edges
}

#[derive(Clone, Copy)]
struct Cluster {
    page_count: u32,
    /// See [`estimate_complexity`].
    complexity: u32,
}

impl Cluster {
    /// Proportional to the time that one fault on each page spends decoding.
    fn get_decoding_cost(self) -> u32 {
        self.page_count * (self.complexity + self.page_count * FIXED_COMPLEXITY)
    }

    /// Whether to store this union of `parts`, which an edge with `weight` joins, as one block.
    fn is_better_than(self, parts: [Self; 2], weight: u32) -> bool {
        let [left, right] = parts.map(|part| part.complexity);
        let shared_complexity = (left + right).saturating_sub(self.complexity);
        let saving = weight + left.min(right) / 2 + SHARED_COMPLEXITY_FACTOR * shared_complexity;
        let separate_cost: u32 = parts.into_iter().map(Self::get_decoding_cost).sum();
        self.get_decoding_cost() <= separate_cost + *MAX_COST_PER_SAVING * saving
    }
}

/// Disjoint sets of page indexes, each of which fits in a block.
struct Clusters<'a> {
    pages: &'a [PageSummary],
    /// For each page, the lowest index in its cluster.
    roots: Vec<u32>,
    /// Links the members of each cluster in a cycle.
    successors: Vec<u32>,
    /// Valid at the index of each root.
    clusters: Vec<Cluster>,
}

impl<'a> Clusters<'a> {
    fn new(pages: &'a [PageSummary]) -> Self {
        let roots: Vec<u32> = (0..).take(pages.len()).collect();
        let create_cluster = |page: &PageSummary| Cluster {
            page_count: 1,
            complexity: estimate_complexity(iter::once(&page.sketch)),
        };
        Self { pages, successors: roots.clone(), roots, clusters: pages.iter().map(create_cluster).collect() }
    }

    fn get_root(&self, index: u32) -> u32 {
        self.roots[index as usize]
    }

    fn get_members(&self, root: u32) -> impl Iterator<Item = u32> {
        iter::successors(Some(root), move |&index| {
            Some(self.successors[index as usize]).filter(|&successor| successor != root)
        })
    }

    /// Merges the clusters of two pages that an edge with `weight` joins, and returns true, if that pays.
    fn try_merge(&mut self, indexes: [u32; 2], weight: u32) -> bool {
        let [left, right] = indexes.map(|index| self.get_root(index));
        let (root, other_root) = (left.min(right), left.max(right));
        let parts = [root, other_root].map(|root| self.clusters[root as usize]);
        let page_count = parts[0].page_count + parts[1].page_count;
        if root == other_root || page_count as usize > CompressionProfile::Dense.get_pages_per_block() {
            return false;
        }
        let members = self.get_members(root).chain(self.get_members(other_root));
        let complexity = estimate_complexity(members.map(|index| &self.pages[index as usize].sketch));
        let union = Cluster { page_count, complexity };
        if !union.is_better_than(parts, weight) {
            return false;
        }
        let mut index = other_root as usize;
        while self.roots[index] != root {
            self.roots[index] = root;
            index = self.successors[index] as usize;
        }
        self.successors.swap(root as usize, other_root as usize);
        self.clusters[root as usize] = union;
        true
    }
}

/// Sums the share of each page's complexity that no earlier page has.
fn estimate_complexity<'a>(sketches: impl Iterator<Item = &'a Sketch>) -> u32 {
    let mut cache = [0; 1024];
    let mut is_new = |feature: u32| mem::replace(&mut cache[feature as usize >> 22], feature) != feature;
    sketches.map(|sketch| sketch.get_share(sketch.get_complexity(), &mut is_new)).sum()
}
