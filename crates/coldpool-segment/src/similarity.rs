//! Chooses which pages share a block at [`Effort::Dense`].
//!
//! Pages are the vertices of a graph. An edge joins two pages that have a feature in common or are
//! adjacent in one owner's memory, and its weight estimates the gain of storing them together. As in
//! Kruskal's algorithm, clusters merge along the edges, heaviest first, but only while they fit in a block.
//! `journal/similar-pages.md` has the measurements behind the constants.

mod sketch;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::{iter, mem};

use sketch::FEATURE_COUNT;
pub use sketch::Sketch;
pub(crate) use sketch::hash_cells;

use crate::Effort;

/// Weight of the edge between adjacent pages, in units of complexity. A sequential restore decodes a block
/// once for each run of its pages, so a lower weight gains compression and slows that restore.
const ADJACENCY_WEIGHT: u32 = 700;

/// Added to a page's complexity in edge weights, so that families of nearly empty pages can form too.
const BASE_COMPLEXITY: u32 = 200;

/// Bounds the time to decode a block to about 100 µs.
const MAX_BLOCK_COMPLEXITY: u32 = 24_000;

#[derive(Clone, Copy, Debug)]
pub struct PageSummary {
    pub sketch: Sketch,
    /// Identifies the set of VMs that reference the page.
    pub owner: u64,
}

/// Partitions `pages`, given in owner and address order, into blocks of indexes into `pages`.
/// No block exceeds `Effort::Dense.ppb()`. Indexes ascend within a block, and blocks are
/// in the order of their first indexes.
///
/// Takes O(n log n) time and allocates at most 112 bytes per page, including the result.
pub fn arrange_pages(pages: &[PageSummary]) -> Vec<Vec<u32>> {
    if crate::knob!("FILL",1)==0 { return cluster_pages(pages); }
    let (base_indexes, own_indexes): (Vec<u32>, Vec<u32>) =
        (0..).take(pages.len()).partition(|&index| pages[index as usize].sketch.is_empty());
    let own_pages: Vec<_> = own_indexes.iter().map(|&index| pages[index as usize]).collect();
    let mut blocks = cluster_pages(&own_pages);
    let mut base_indexes = &base_indexes[..];
    for block in &mut blocks {
        block.iter_mut().for_each(|index| *index = own_indexes[*index as usize]);
        block.extend(base_indexes.split_off(..base_indexes.len().min(Effort::Dense.ppb() - block.len())).unwrap());
        block.sort_unstable();
    }
    blocks.extend(base_indexes.chunks(Effort::Dense.ppb()).map(<[_]>::to_vec));
    blocks
}
fn cluster_pages(pages: &[PageSummary]) -> Vec<Vec<u32>> {
    let edges = find_edges(pages);
    let mut clusters = Clusters::new(pages);
    for Edge { indexes: [left, right], weight } in edges {
        clusters.try_merge(left, right, weight.0);
    }

    // Unrelated clusters that follow each other share a block too, which amortizes its headers.
    let mut block_roots = Vec::new();
    for index in (0..).take(pages.len()) {
        if clusters.get_root(index) == index
            && !block_roots.last().is_some_and(|&root| clusters.try_merge(root, index, crate::knob!("UW",300)))
        {
            block_roots.push(index);
        }
    }
    let collect_block = |root| {
        let mut block: Vec<u32> = clusters.get_members(root).collect();
        block.sort_unstable();
        block
    };
    block_roots.into_iter().map(collect_block).collect()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Edge {
    weight: Reverse<u32>,
    indexes: [u32; 2],
}

impl Edge {
    fn new(pages: &[PageSummary], indexes: [u32; 2]) -> Self {
        let [left, right] = indexes.map(|index| pages[index as usize]);
        let complexity = left.sketch.get_complexity().min(right.sketch.get_complexity()) + BASE_COMPLEXITY;
        let is_shared = |feature| right.sketch.get_features().any(|other| other == feature);
        let similarity = left.sketch.get_share(complexity, is_shared);
        let is_adjacent = indexes[0] + 1 == indexes[1] && left.owner == right.owner;
        Self { weight: Reverse(similarity + u32::from(is_adjacent) * crate::knob!("ADJ",700)), indexes }
    }
}

/// Returns the edges, heaviest first. The pages that have one feature form a path rather than a clique,
/// which bounds the edges at `FEATURE_COUNT + 1` per page.
fn find_edges(pages: &[PageSummary]) -> Vec<Edge> {
    let mut occurrences = Vec::with_capacity(pages.len() * FEATURE_COUNT);
    for (page, index) in pages.iter().zip(0..) {
        occurrences.extend(page.sketch.get_features().map(|feature| (feature, index)));
    }
    occurrences.sort_unstable();
    let similar_pairs =
        occurrences.array_windows().filter_map(|&[(feature, index), (next_feature, next_index)]| {
            (feature == next_feature).then_some([index, next_index])
        });
    let adjacent_pairs = (0..).take(pages.len()).skip(1).map(|index| [index - 1, index]);

    let mut edges = Vec::with_capacity(occurrences.len() + pages.len());
    edges.extend(similar_pairs.chain(adjacent_pairs).map(|indexes| Edge::new(pages, indexes)));
    edges.sort_unstable();
    edges.dedup();
    edges
}

/// Disjoint sets of page indexes, each of which fits in a block.
struct Clusters<'a> {
    pages: &'a [PageSummary],
    /// For each page, the lowest index in its cluster.
    roots: Vec<u32>,
    /// Links the members of each cluster in a cycle.
    successors: Vec<u32>,
    /// For each root, the number of members.
    sizes: Vec<u8>,
}

impl<'a> Clusters<'a> {
    fn new(pages: &'a [PageSummary]) -> Self {
        let roots: Vec<u32> = (0..).take(pages.len()).collect();
        Self { pages, successors: roots.clone(), roots, sizes: vec![1; pages.len()] }
    }

    fn get_root(&self, index: u32) -> u32 {
        self.roots[index as usize]
    }

    fn get_members(&self, root: u32) -> impl Iterator<Item = u32> {
        iter::successors(Some(root), move |&index| {
            Some(self.successors[index as usize]).filter(|&successor| successor != root)
        })
    }

    /// Merges the clusters of two pages. Returns false if they are one cluster or exceed a block together.
    fn try_merge(&mut self, left: u32, right: u32, weight: u32) -> bool {
        let (left, right) = (self.get_root(left), self.get_root(right));
        let (root, other_root) = (left.min(right), left.max(right));
        let size = self.sizes[root as usize] + self.sizes[other_root as usize];
        let members = self.get_members(root).chain(self.get_members(other_root));
        if root == other_root
            || usize::from(size) > Effort::Dense.ppb()
            || estimate_complexity(members.map(|index| self.pages[index as usize].sketch))
                > crate::knob!("CX",24000)
        {
            return false;
        }
        let c = |m: &mut dyn Iterator<Item=u32>| estimate_complexity(m.map(|index| self.pages[index as usize].sketch));
        let (c1, c2, cc) = (c(&mut self.get_members(root)), c(&mut self.get_members(other_root)), c(&mut self.get_members(root).chain(self.get_members(other_root))));
        let cost = |n: u8, c: u32| n as u32 * (c + n as u32 * crate::knob!("PC",200));
        let added = cost(size, cc).saturating_sub(cost(self.sizes[root as usize], c1) + cost(self.sizes[other_root as usize], c2));
        if added as u64 > crate::knob!("LAM",100000) as u64 * (weight + c1.min(c2) * crate::knob!("MINC",0) / 100 + (c1+c2).saturating_sub(cc) * crate::knob!("SH",0) / 100) as u64 { return false; }
        let mut index = other_root as usize;
        while self.roots[index] != root {
            self.roots[index] = root;
            index = self.successors[index] as usize;
        }
        self.successors.swap(root as usize, other_root as usize);
        self.sizes[root as usize] = size;
        true
    }
}

/// Sums the share of each page's complexity that no earlier page has.
fn estimate_complexity(sketches: impl Iterator<Item = Sketch>) -> u32 {
    let mut cache = [0; 1024];
    let mut is_new = |feature: u32| mem::replace(&mut cache[feature as usize >> 22], feature) != feature;
    sketches.map(|sketch| sketch.get_share(sketch.get_complexity(), &mut is_new)).sum()
}
