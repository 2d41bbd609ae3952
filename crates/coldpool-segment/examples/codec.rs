//! Compares zstd parameters: `codec fast|dense DUMP,DUMP BASE,BASE VARIANT...`. Variants alternate, so load affects all alike.
#![allow(unsafe_code)]
use coldpool_segment::*;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let profile = if arguments[1] == "fast" { CompressionProfile::Fast } else { CompressionProfile::Dense };
    let open = |path| { let bytes = std::fs::read(path).unwrap(); let size = bytes.len(); Arc::new(Base::open(bytes, size).unwrap()) as Arc<Base> };
    let bases: Vec<_> = arguments[3].split(',').map(open).collect();
    let variants = &arguments[4..];
    let mut encoders: Vec<_> = variants.iter().map(|variant| {
        // SAFETY: there is one thread.
        unsafe { std::env::set_var("X_FAST", variant); std::env::set_var("X_DENSE", variant) };
        BlockEncoder::new(profile, EncodingSet::SUPPORTED)
    }).collect();
    let (mut totals, mut count, mut decoder) = (vec![(0, 0.0, 0.0); variants.len()], 0, BlockDecoder::default());
    let mut sketch_time = 0.0;
    for path in arguments[2].split(',') {
        let (bytes, mut seen) = (std::fs::read(path).unwrap(), HashSet::new());
        let pages: Vec<Page> = bytes.as_chunks().0.iter().filter(|page| {
            let fingerprint = Fingerprint::compute(page);
            find_fill_pattern(page).is_none() && seen.insert(fingerprint) && !bases.iter().any(|base| base.contains(fingerprint))
        }).copied().collect();
        let blocks: Vec<Vec<Page>> = if profile == CompressionProfile::Fast { pages.chunks(8).map(<[_]>::to_vec).collect() } else {
            let start = Instant::now();
            let summaries: Vec<_> = pages.iter().map(|page| PageSummary { sketch: Sketch::compute(page), owner: 0 }).collect();
            sketch_time += start.elapsed().as_secs_f64() / 8.0;
            arrange_pages(&summaries).iter().map(|block| block.iter().map(|index| pages[*index as usize]).collect()).collect()
        };
        for blocks in blocks.chunks(16).step_by(8) {
            count += blocks.iter().map(Vec::len).sum::<usize>();
            for (encoder, total) in encoders.iter_mut().zip(&mut totals) {
                // Evicts the branch history of the previous variant no more than a real workload does.
                let start = Instant::now();
                let encoded: Vec<_> = blocks.iter().map(|block| { let (encoding, bytes) = encoder.encode_partial_block(&[None; 8][..block.len()], block); (encoding, bytes.to_vec()) }).collect();
                let middle = Instant::now();
                for ((encoding, bytes), block) in encoded.iter().zip(blocks) {
                    decoder.load_block(*encoding, bytes, block.len()).unwrap();
                    decoder.decode_page(block.len() - 1).unwrap();
                    total.0 += bytes.len() + 80;
                }
                total.1 += (middle - start).as_secs_f64();
                total.2 += middle.elapsed().as_secs_f64();
            }
        }
    }
    let count = count as f64;
    println!("sketch {:.2} us", sketch_time * 1e6 / count);
    for (variant, (size, encoding_time, decoding_time)) in variants.iter().zip(&totals) {
        println!("{variant:20} {:7.1} B {:+5.2}%  encode {:5.2} us  decode {:5.2} us", *size as f64 / count, (*size as f64 / totals[0].0 as f64 - 1.0) * 100.0, encoding_time * 1e6 / count, decoding_time * 1e6 / count);
    }
}
