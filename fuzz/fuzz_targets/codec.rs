//! Checks that any pages survive encoding, and feeds arbitrary streams to the filters of version 1.

#![no_main]

#[path = "../../crates/coldpool-segment/tests/format/support.rs"]
#[expect(dead_code, reason = "this target uses no base")]
mod support;

use coldpool_segment::{BlockDecoder, Encoding, PAGE_SIZE};
use support::{IDENTITY, TIERS, encode_segment, read_segment};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[selector, hex_length], bytes)) = input.split_first_chunk() else { return };
    let mut decoder = BlockDecoder::default();
    let page_count = usize::from(selector % 4) + 1;
    if selector < 128 {
        let (hex_stream, main_stream) = bytes.split_at(bytes.len().min(hex_length.into()));
        let streams = [main_stream, hex_stream].into_iter().filter(|stream| !stream.is_empty());
        let block: Vec<u8> = streams.flat_map(|stream| zstd::bulk::compress(stream, -10).unwrap()).collect();
        let _ = decoder.load_block(Encoding::Filtered, &block, page_count);
        for index in 0..page_count {
            let _ = decoder.decode_page(index);
        }
    } else {
        let mut pages = vec![[0; PAGE_SIZE]; page_count];
        pages
            .as_flattened_mut()
            .iter_mut()
            .zip(bytes.iter().cycle())
            .for_each(|(byte, value)| *byte = *value);
        let tier = TIERS[usize::from(selector / 4) % TIERS.len()];
        let results = read_segment(&encode_segment(IDENTITY, tier, &[], &pages)).unwrap();
        assert!(results.into_iter().flatten().eq(pages), "{tier:?} changed a page");
    }
});
