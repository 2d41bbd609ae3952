//! Generated training pages: numbers and tokens, which are common in guests' data and rare in their images.

use coldpool_segment::PAGE_SIZE;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const KIND_COUNT: usize = 12;
const PAGES_PER_KIND: usize = 1000;

pub fn generate_pages() -> Vec<u8> {
    let (mut random, mut bytes) = (Xoshiro256PlusPlus::seed_from_u64(1), Vec::new());
    for page_index in 0..KIND_COUNT * PAGES_PER_KIND {
        let scale = 10_f64.powf(random.random_range(-1.0..4.0));
        let limit = 1_u32 << random.random_range(4..27);
        let mut total = random.random::<u32>() / 2;
        while bytes.len() < (page_index + 1) * PAGE_SIZE {
            let (uniform, integer) = (random.random::<f64>(), random.random_range(0..limit));
            let signed = (uniform - random.random::<f64>()) * scale;
            total = total.wrapping_add(integer % 1024);
            let mut select_letter = |letters: &[u8]| letters[random.random_range(0..letters.len())];
            match page_index / PAGES_PER_KIND {
                0 => bytes.extend((uniform * scale).to_le_bytes()),
                1 => bytes.extend(signed.to_le_bytes()),
                2 => bytes.extend(((signed * 1000.0).round() / 1000.0).to_le_bytes()),
                3 => bytes.extend((signed as f32).to_le_bytes()),
                4 => bytes.extend(integer.to_le_bytes()),
                5 => bytes.extend(u64::from(integer).to_le_bytes()),
                6 => bytes.extend(total.to_le_bytes()),
                7 => bytes.extend(format!("{total},{signed:.3},{integer}\n").bytes()),
                8 => bytes.extend(
                    format!("{{\"id\":{total},\"token\":\"{:032x}\"}}\n", random.random::<u128>()).bytes(),
                ),
                9 => bytes
                    .push(select_letter(b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")),
                10 => bytes.push(select_letter(b"0123456789abcdef")),
                _ => bytes.push(select_letter(b"0123456789")),
            }
        }
        bytes.truncate((page_index + 1) * PAGE_SIZE);
    }
    bytes
}
