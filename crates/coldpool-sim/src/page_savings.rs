//! What the oracle saves on each page.

use anyhow::Result;
use coldpool_segment::{PAGE_SIZE, Page};
use rayon::prelude::*;

/// Returns what zstd at its default level saves on each page alone. Storing the result has no overhead.
pub fn compute_page_savings(
    page_count: u32,
    read_page: impl Fn(u32, &mut Page) -> Result<()> + Sync,
) -> Result<Vec<u16>> {
    let create_compressor = || zstd::bulk::Compressor::new(0).expect("the default level is valid");
    let savings = (0..page_count).into_par_iter().map_init(create_compressor, |compressor, page_index| {
        let mut page = [0; PAGE_SIZE];
        read_page(page_index, &mut page)?;
        Ok(u16::try_from(PAGE_SIZE.saturating_sub(compressor.compress(&page)?.len()))?)
    });
    savings.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PageClass, SyntheticContent};

    #[test]
    fn a_random_page_saves_nothing_and_a_constant_one_almost_all() {
        let mut pages = [[7; PAGE_SIZE]; 2];
        SyntheticContent::new(1).generate_page(0, PageClass::Random, 0, &mut pages[0]);
        let read_page = |index: u32, page: &mut Page| {
            *page = pages[index as usize];
            Ok(())
        };
        let savings = compute_page_savings(2, read_page).unwrap();
        assert!(matches!(savings[..], [0, 4_064..4_096]), "{savings:?}");
    }
}
