//! Generators of the kinds of page that the filters look for.

use twox_hash::XxHash3_64;

use crate::{PAGE_SIZE, Page};

pub fn generate_word(seed: u64, index: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &index.to_le_bytes())
}

/// Fills a page with the items that `make_item` returns for 0, 1, 2 and so on.
pub fn make_page<T: IntoIterator<Item = u8>>(make_item: impl FnMut(u64) -> T) -> Page {
    let bytes: Vec<u8> = (0..).flat_map(make_item).take(PAGE_SIZE).collect();
    bytes.try_into().unwrap()
}

pub fn make_random_page(seed: u64) -> Page {
    make_page(|index| generate_word(seed, index).to_le_bytes())
}

/// Text records with a token of 32 hexadecimal digits, each after `header_length` zero bytes.
pub fn make_record_page(seed: u64, header_length: usize) -> Page {
    make_page(|index| {
        let [high, low] = [seed, !seed].map(|seed| generate_word(seed, index));
        format!("{}request {index} has token {high:016x}{low:016x}\n", "\0".repeat(header_length))
            .into_bytes()
    })
}

/// x86 calls of four functions, at irregular intervals.
pub fn make_code_page(seed: u64) -> Page {
    let mut offset = 0;
    make_page(|index| {
        let [function, padding, ..] = generate_word(seed, index).to_le_bytes();
        let distance = i32::from(function % 4) * 70_001 - 100_000 - offset;
        offset += 5 + i32::from(padding % 32);
        [&[0xe8][..], &distance.to_le_bytes(), &vec![0x90; usize::from(padding % 32)]].concat()
    })
}

/// Objects of irregular size that each point to the next one.
pub fn make_linked_page(seed: u64) -> Page {
    let mut address = 0x7f00_8000_0000 | (generate_word(seed, u64::MAX) & 0xffff_f000);
    make_page(|index| {
        let word_count = [2, 3, 5, 11][usize::from(generate_word(seed, index).to_le_bytes()[0] % 4)];
        address += 8 * u64::from(word_count);
        address.to_le_bytes().into_iter().chain(vec![0; 8 * usize::from(word_count - 1_u8)])
    })
}

/// An array whose 24-byte elements hold three arithmetic progressions.
pub fn make_array_page(seed: u64) -> Page {
    make_page(|index| generate_word(seed, index % 3).wrapping_add(index / 3 * 0x1_0040).to_le_bytes())
}

/// The copy that guest number `guest` has of a table of kernel addresses.
pub fn make_relocated_page(seed: u64, guest: u64) -> Page {
    let kernel_base = 0xffff_8880_0000_0000 + (generate_word(0, guest) & 0xf_ffe0_0000);
    make_page(|index| (kernel_base + (generate_word(seed, index) & 0xfff_ffff)).to_le_bytes())
}
