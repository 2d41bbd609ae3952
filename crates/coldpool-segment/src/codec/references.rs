//! The prefix of an [`Encoding::BaseRelative`] block, which says how each page relates to a base.
//!
//! ```text
//! inner encoding (1 byte) | base count (1 byte) | base identities | one reference per page | inner block
//! ```
//!
//! A reference is a selector byte and, unless that is 0, the index of a base page in 3 little-endian bytes.
//!
//! | Selector | The page is |
//! |---|---|
//! | 0 | the next page of the inner block |
//! | `2n + 1` | the page of base `n` |
//! | `2n + 2` | a [`delta`] record against the page of base `n`. The record, padded with zeros, is the next page of the inner block. |
//!
//! A block names its bases by their content, so equal blocks decode to equal pages in any segment.

use zerocopy::{FromBytes, IntoBytes};

use super::Encoding;
use super::delta::{self, Predictor};
use crate::{BaseId, BaseLocation, MAX_BLOCK_PAGES, Page, PageIndex};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reference {
    #[default]
    None,
    Equal(BaseLocation),
    Delta(BaseLocation),
}

impl Reference {
    pub fn get_location(self) -> Option<BaseLocation> {
        match self {
            Self::None => None,
            Self::Equal(location) | Self::Delta(location) => Some(location),
        }
    }

    pub fn has_inner_page(self) -> bool {
        !matches!(self, Self::Equal(_))
    }
}

/// Appends the prefix of a block whose pages equal `base_pages`, or are in the inner block.
pub fn write_prefix(base_pages: &[Option<BaseLocation>], inner_encoding: Encoding, output: &mut Vec<u8>) {
    let mut ids: Vec<BaseId> = base_pages.iter().flatten().map(|location| location.base).collect();
    ids.sort_unstable();
    ids.dedup();
    let narrow = |value: usize| u8::try_from(value).expect("a block has at most MAX_BLOCK_PAGES bases");
    output.extend([inner_encoding as u8, narrow(ids.len())]);
    output.extend(ids.as_bytes());
    for base_page in base_pages {
        let Some(BaseLocation { base, page }) = *base_page else {
            output.push(0);
            continue;
        };
        let base_index = ids.partition_point(|id| *id < base);
        output.push(narrow(2 * base_index + 1));
        output.extend(&page.0.to_le_bytes()[..3]);
    }
}

/// Returns the bases that the block `bytes` names, and the bytes after them.
pub fn split_base_ids(bytes: &[u8]) -> Option<(&[BaseId], &[u8])> {
    let ([_, base_count], rest) = bytes.split_first_chunk()?;
    <[BaseId]>::ref_from_prefix_with_elems(rest, usize::from(*base_count)).ok()
}

/// The parts of a block. One of another encoding has no references, and is its own inner block.
#[derive(Clone, Copy)]
pub struct BlockLayout {
    pub references: [Reference; MAX_BLOCK_PAGES],
    pub inner_encoding: Encoding,
    pub inner_offset: usize,
}

impl BlockLayout {
    /// Returns `None` if the prefix is malformed.
    pub fn parse(encoding: Encoding, bytes: &[u8], page_count: usize) -> Option<Self> {
        let mut references = [Reference::None; MAX_BLOCK_PAGES];
        if encoding != Encoding::BaseRelative {
            return Some(Self { references, inner_encoding: encoding, inner_offset: 0 });
        }
        let (ids, mut rest) = split_base_ids(bytes)?;
        for reference in references.get_mut(..page_count)? {
            let Some(selector) = rest.split_off_first()?.checked_sub(1) else { continue };
            let [low, middle, high] = *rest.split_off(..3)?.first_chunk()?;
            let page = PageIndex(u32::from_le_bytes([low, middle, high, 0]));
            let location = BaseLocation { base: *ids.get(usize::from(selector / 2))?, page };
            *reference =
                if selector % 2 == 0 { Reference::Equal(location) } else { Reference::Delta(location) };
        }
        Some(Self {
            references,
            inner_encoding: Encoding::from_code(bytes[0])?,
            inner_offset: bytes.len() - rest.len(),
        })
    }

    /// Number of pages of the inner block that belong to the first `page_count` pages.
    pub fn count_inner_pages(&self, page_count: usize) -> usize {
        self.references[..page_count].iter().filter(|reference| reference.has_inner_page()).count()
    }
}

/// Decodes the delta record in `inner_page` into `page`. Returns `None` if it is malformed.
pub fn apply_delta(base_page: &Page, inner_page: &Page, page: &mut Page) -> Option<()> {
    delta::decode_page(&mut &inner_page[..], std::slice::from_ref(base_page), Predictor::PREVIOUS_PAGE, page)
}
