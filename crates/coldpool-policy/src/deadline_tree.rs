//! A priority queue over a fixed range of indexes. Unlike a heap, it changes any deadline without an allocation.

use std::time::Duration;

const ABSENT: u64 = u64::MAX;

/// A tournament tree: node 1 is the root, and each node holds the earliest deadline below it, in nanoseconds.
pub struct DeadlineTree {
    nodes: Vec<u64>,
}

impl DeadlineTree {
    pub fn new(index_count: usize) -> Self {
        Self { nodes: vec![ABSENT; 2 * index_count.next_power_of_two()] }
    }

    fn get_leaf_count(&self) -> usize {
        self.nodes.len() / 2
    }

    pub fn get_deadline(&self, index: usize) -> Option<Duration> {
        let deadline = self.nodes[self.get_leaf_count() + index];
        (deadline != ABSENT).then(|| Duration::from_nanos(deadline))
    }

    pub fn set_deadline(&mut self, index: usize, deadline: Option<Duration>) {
        let mut node = self.get_leaf_count() + index;
        self.nodes[node] = deadline.map_or(ABSENT, |time| time.as_nanos().try_into().unwrap_or(ABSENT));
        while node > 1 {
            node /= 2;
            self.nodes[node] = self.nodes[2 * node].min(self.nodes[2 * node + 1]);
        }
    }

    /// Returns the lowest index with the earliest deadline, and that deadline.
    pub fn find_earliest(&self) -> Option<(usize, Duration)> {
        let index = self.descend(1, |deadline| deadline == self.nodes[1]);
        Some((index, self.get_deadline(index)?))
    }

    /// Returns the first index from `start` on that has a deadline.
    pub fn find_next(&self, start: usize) -> Option<usize> {
        let mut node = (start < self.get_leaf_count()).then(|| self.get_leaf_count() + start)?;
        while self.nodes[node] == ABSENT {
            // The right sibling of the nearest ancestor that has one.
            node = (node >> node.trailing_ones()) + 1;
            if node == 1 {
                return None;
            }
        }
        Some(self.descend(node, |deadline| deadline != ABSENT))
    }

    /// Returns the first index below `node` whose deadline satisfies `predicate`, or else the last one.
    fn descend(&self, mut node: usize, predicate: impl Fn(u64) -> bool) -> usize {
        while node < self.get_leaf_count() {
            node = 2 * node + usize::from(!predicate(self.nodes[2 * node]));
        }
        node - self.get_leaf_count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_agree_with_a_list() {
        for index_count in [1, 2, 5, 16, 37] {
            let (mut tree, mut deadlines) = (DeadlineTree::new(index_count), vec![None; index_count]);
            for step in 0..500 {
                let index = step * step / 3 % index_count;
                deadlines[index] = (step % 5 < 2).then(|| Duration::from_secs(step as u64 * 7 % 4));
                tree.set_deadline(index, deadlines[index]);
                let entries =
                    || deadlines.iter().enumerate().filter_map(|(index, time)| Some((index, (*time)?)));
                assert_eq!(tree.find_earliest(), entries().min_by_key(|(_, time)| *time));
                for start in 0..=index_count {
                    assert_eq!(
                        tree.find_next(start),
                        entries().map(|(index, _)| index).find(|index| *index >= start)
                    );
                }
            }
        }
    }
}
