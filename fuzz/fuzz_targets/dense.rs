//! Feeds arbitrary payloads to the dense decoder, and checks that any page survives encoding against any references.

#![no_main]

use std::cell::RefCell;

use coldpool_segment::dense::{MAX_REFERENCES, PayloadDecoder, PayloadEncoder};
use coldpool_segment::{PAGE_SIZE, Page};

thread_local! {
    /// Both keep what earlier inputs left in their buffers, which must not affect a result.
    static CODECS: RefCell<(PayloadEncoder, PayloadDecoder)> =
        RefCell::new((PayloadEncoder::new(), PayloadDecoder::new().unwrap()));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[selector, step, damage_index, damage], bytes)) = input.split_first_chunk() else { return };
    // Each repetition of `bytes` adds `step` to its first byte, which makes counters and nearly equal pages.
    let mut pages = [[0; PAGE_SIZE]; MAX_REFERENCES + 1];
    for (chunk, index) in pages.as_flattened_mut().chunks_mut(bytes.len().max(1)).zip((0..=255_u8).cycle()) {
        chunk.iter_mut().zip(bytes).for_each(|(byte, value)| *byte = *value);
        chunk[0] = chunk[0].wrapping_add(step.wrapping_mul(index));
    }
    let references: Vec<&Page> = pages[1..].iter().take(usize::from(selector % 4)).collect();
    CODECS.with_borrow_mut(|(encoder, decoder)| {
        let (mut payload, mut page) = (Vec::new(), [0; PAGE_SIZE]);
        if selector >= 128 && encoder.encode(&pages[0], &references, &mut payload) {
            decoder.decode(&payload, &references, &mut page).expect("the payload is intact");
            assert!(page == pages[0], "the page changed");
            let index = usize::from(damage_index) * payload.len() / 256;
            payload[index] ^= damage;
        } else {
            payload.extend(bytes);
        }
        if decoder.decode(&payload, &references, &mut page).is_some() {
            let mut other_page = [0xff; PAGE_SIZE];
            let result = PayloadDecoder::new().unwrap().decode(&payload, &references, &mut other_page);
            assert!(result.is_some() && other_page == page, "the page depends on an earlier one");
        }
    });
});
