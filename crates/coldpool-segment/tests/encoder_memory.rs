//! The budget is charged the declared memory of each encoder. This program has one test, because it measures the heap
//! of the whole process, which includes zstd's contexts.

#![allow(unsafe_code)]

use coldpool_segment::{
    BlockEncoder, CompressionProfile, DenseEncoder, FastCodec, FastEncoder, GROUP_PAGES, MIN_HISTORY_PAGES,
    PAGE_SIZE, Page, PageIndex,
};

#[path = "../src/test_pages.rs"]
mod test_pages;
use test_pages::*;

fn get_heap_bytes() -> usize {
    // SAFETY: the call has no arguments and only reads the allocator's statistics.
    let statistics = unsafe { libc::mallinfo2() };
    statistics.uordblks + statistics.hblkhd
}

/// The heap memory that the result of `create_encoder` holds.
fn measure_heap_bytes<T>(create_encoder: impl FnOnce() -> T) -> usize {
    let encoder = std::hint::black_box(create_encoder());
    let used_bytes = get_heap_bytes();
    drop(encoder);
    used_bytes - get_heap_bytes()
}

fn generate_pages() -> Vec<Page> {
    let generators: [fn(u64) -> Page; 7] = [
        make_random_page,
        |seed| make_record_page(seed, 0),
        make_code_page,
        make_linked_page,
        make_array_page,
        |seed| make_relocated_page(0, seed),
        // A small alphabet gives the most sequences.
        |seed| make_random_page(seed).map(|byte| byte % 4),
    ];
    (0..8).flat_map(|seed| generators.map(|generate_page| generate_page(seed))).collect()
}

fn run_dense_encoder(pages: &[Page], page_capacity: usize) -> DenseEncoder {
    let mut encoder = DenseEncoder::new(&[], page_capacity);
    let mut read_earlier = |index: PageIndex, page: &mut Page| {
        *page = pages[index.to_usize() % pages.len()];
        true
    };
    for (index, page) in pages.iter().cycle().take(page_capacity + pages.len()).enumerate() {
        encoder.encode_page(PageIndex::from_usize(index), page, 0, &mut read_earlier, &mut Vec::new());
    }
    encoder
}

#[test]
fn encoders_stay_within_their_declared_memory() {
    let pages = generate_pages();
    let assert_within = |name: &str, heap_bytes: usize, declared_bytes: usize| {
        println!("{name}: {heap_bytes} of {declared_bytes} bytes");
        assert!((PAGE_SIZE..=declared_bytes).contains(&heap_bytes), "{name}");
    };
    let fast_bytes = CompressionProfile::Fast.get_encoder_memory_bytes();
    for codec in [FastCodec::Lz4, FastCodec::Zstd] {
        let heap_bytes = measure_heap_bytes(|| {
            let mut encoder = FastEncoder::new(codec);
            pages.iter().for_each(|page| _ = encoder.encode_page(page));
            encoder
        });
        assert_within(&format!("{codec:?}"), heap_bytes, fast_bytes);
    }
    let heap_bytes = measure_heap_bytes(|| {
        let mut encoder = BlockEncoder::default();
        (1..=GROUP_PAGES).for_each(|count| _ = encoder.encode_block(&vec![None; count], &pages[..count]));
        encoder
    });
    assert_within("blocks", heap_bytes, fast_bytes);

    // The context that decodes base pages is mapped outside the heap.
    // SAFETY: the call has no arguments and returns a constant.
    let mapped_bytes = unsafe { zstd::zstd_safe::zstd_sys::ZSTD_estimateDCtxSize() };
    for page_capacity in [64, MIN_HISTORY_PAGES, 3000] {
        let heap_bytes = measure_heap_bytes(|| run_dense_encoder(&pages, page_capacity));
        let declared_bytes = DenseEncoder::get_memory_bytes(page_capacity);
        assert_within(
            &format!("dense with {page_capacity} pages"),
            heap_bytes + mapped_bytes,
            declared_bytes,
        );
    }
}
