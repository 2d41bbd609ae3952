//! Replays one VM's history against a model of ordinary memory.

use std::time::Duration;

use coldpool_segment::PAGE_SIZE;

use crate::history::{Event, Operation, PageDigest};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a read of page {page_index} at {read_time:?} returned {description}; the page last changed at \
     {change_time:?} and was last read correctly at {previous_read_time:?}"
)]
pub struct WrongRead {
    page_index: usize,
    description: &'static str,
    read_time: Duration,
    change_time: Option<Duration>,
    previous_read_time: Option<Duration>,
}

#[derive(Clone)]
struct PageModel {
    digest: PageDigest,
    previous_digest: PageDigest,
    /// The latest content other than zeros that was discarded since the last write of the whole page.
    discarded_digest: Option<PageDigest>,
    change_time: Option<Duration>,
    read_time: Option<Duration>,
}

pub struct HistoryChecker {
    pages: Vec<PageModel>,
    zero_digest: PageDigest,
}

impl HistoryChecker {
    /// Models `page_count` pages that start as zeros.
    pub fn new(page_count: usize) -> Self {
        let digest = PageDigest::compute(&[0; PAGE_SIZE]);
        let page = PageModel {
            digest,
            previous_digest: digest,
            discarded_digest: None,
            change_time: None,
            read_time: None,
        };
        Self { pages: vec![page; page_count], zero_digest: digest }
    }

    pub fn apply_event(&mut self, event: &Event) -> Result<(), WrongRead> {
        match &event.operation {
            Operation::Read(digests) => {
                for (page_index, digest) in (event.first_page..).zip(digests) {
                    self.check_read(page_index, *digest, event.time.end)?;
                }
            }
            Operation::Write(digests) => {
                for page in &mut self.pages[event.first_page..][..digests.len()] {
                    page.discarded_digest = None;
                }
                self.change_pages(event, digests.len(), |index, _| digests[index]);
            }
            &Operation::WriteFirstWord { word, page_count } => {
                self.change_pages(event, page_count, |_, digest| PageDigest { first_word: word, ..digest });
            }
            &Operation::Discard { page_count } => {
                let zero_digest = self.zero_digest;
                for page in &mut self.pages[event.first_page..][..page_count] {
                    if page.digest != zero_digest {
                        page.discarded_digest = Some(page.digest);
                    }
                }
                self.change_pages(event, page_count, |_, _| zero_digest);
            }
            Operation::ClientCall(_) | Operation::Unplug { .. } => {}
        }
        Ok(())
    }

    fn change_pages(
        &mut self,
        event: &Event,
        page_count: usize,
        get_digest: impl Fn(usize, PageDigest) -> PageDigest,
    ) {
        for (index, page) in self.pages[event.first_page..][..page_count].iter_mut().enumerate() {
            page.previous_digest = page.digest;
            page.digest = get_digest(index, page.digest);
            page.change_time = Some(event.time.end);
        }
    }

    fn check_read(&mut self, page_index: usize, digest: PageDigest, time: Duration) -> Result<(), WrongRead> {
        let page = &mut self.pages[page_index];
        if digest == page.digest {
            page.read_time = Some(time);
            return Ok(());
        }
        // A store to the first word may have changed the stale page since.
        let is_discarded_content =
            page.discarded_digest.is_some_and(|discarded| discarded.remainder_hash == digest.remainder_hash);
        let description = if digest == self.zero_digest {
            "zeros"
        } else if is_discarded_content {
            "its content from before a discard"
        } else if digest == page.previous_digest {
            "its content from before the last write"
        } else {
            "neither its current nor its previous content"
        };
        Err(WrongRead {
            page_index,
            description,
            read_time: time,
            change_time: page.change_time,
            previous_read_time: page.read_time,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_digests(byte: u8) -> Vec<PageDigest> {
        vec![PageDigest::compute(&[byte; PAGE_SIZE])]
    }

    /// Applies `operations` to one page and returns the description of the first wrong read.
    fn find_wrong_read(operations: impl IntoIterator<Item = Operation>) -> Option<&'static str> {
        let mut checker = HistoryChecker::new(2);
        let time = Duration::ZERO..Duration::ZERO;
        operations.into_iter().find_map(|operation| {
            let event = Event { thread_index: 0, time: time.clone(), first_page: 1, operation };
            checker.apply_event(&event).err().map(|wrong_read| wrong_read.description)
        })
    }

    #[test]
    fn reads_of_the_last_bytes_written_are_accepted() {
        let mut stamped_page = [1; PAGE_SIZE];
        stamped_page[..8].copy_from_slice(&7_u64.to_ne_bytes());
        let operations = [
            Operation::Read(compute_digests(0)),
            Operation::Write(compute_digests(1)),
            Operation::Read(compute_digests(1)),
            Operation::WriteFirstWord { word: 7, page_count: 1 },
            Operation::Read(vec![PageDigest::compute(&stamped_page)]),
            Operation::Discard { page_count: 1 },
            Operation::Read(compute_digests(0)),
        ];
        assert_eq!(find_wrong_read(operations), None);
    }

    #[test]
    fn each_kind_of_wrong_read_is_named() {
        let cases = [
            (Operation::Write(compute_digests(2)), 0, "zeros"),
            (Operation::Write(compute_digests(2)), 1, "its content from before the last write"),
            (
                Operation::WriteFirstWord { word: 7, page_count: 1 },
                1,
                "its content from before the last write",
            ),
            (Operation::Discard { page_count: 1 }, 1, "its content from before a discard"),
            (Operation::Write(compute_digests(2)), 3, "neither its current nor its previous content"),
        ];
        for (change, read_byte, expected) in cases {
            let operations =
                [Operation::Write(compute_digests(1)), change, Operation::Read(compute_digests(read_byte))];
            assert_eq!(find_wrong_read(operations), Some(expected));
        }
    }

    #[test]
    fn discarded_content_is_named_until_the_whole_page_is_written() {
        let cases = [
            (Operation::Discard { page_count: 1 }, "its content from before a discard"),
            (Operation::WriteFirstWord { word: 7, page_count: 1 }, "its content from before a discard"),
            (Operation::Write(compute_digests(2)), "neither its current nor its previous content"),
        ];
        for (change, expected) in cases {
            let operations = [
                Operation::Write(compute_digests(1)),
                Operation::Discard { page_count: 1 },
                change,
                Operation::Read(compute_digests(1)),
            ];
            assert_eq!(find_wrong_read(operations), Some(expected));
        }
    }
}
