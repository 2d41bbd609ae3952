//! Size, encoding time and random read time of the codec. Usage: codec fast|dense iso|one FILE...
use coldpool_segment::*;
use rayon::prelude::*;
use std::{collections::HashSet, sync::Arc, io::Read};
use zerocopy::IntoBytes;
fn now() -> f64 { let t = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime); t.tv_sec as f64 + t.tv_nsec as f64 * 1e-9 }
struct Source<'a>(Vec<u8>, &'a [Arc<Base>]);
impl SegmentSource for Source<'_> {
    fn read_bytes(&self, o: usize, b: &mut [u8]) -> std::io::Result<()> { self.0.read_bytes(o, b) }
    fn find_base(&self, id: BaseId) -> Option<&Base> { self.1.iter().map(Arc::as_ref).find(|b| b.get_id() == id) }
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let profile = if a[1] == "fast" { Effort::Fast } else { Effort::Dense };
    let bases: Vec<_> = a[3..].par_iter().filter(|p| p.ends_with(".base")).map(|p| Base::open_file(p.as_ref()).unwrap().load_into_memory().unwrap().map().unwrap()).collect();
    let dumps: Vec<(usize, Vec<Page>)> = a[3..].par_iter().filter(|p| p.ends_with(".ram")).map(|p| {
        let (mut f, mut page, mut n, mut v) = (std::io::BufReader::with_capacity(1 << 18, std::fs::File::open(p).unwrap()), [0; 4096], 0, Vec::with_capacity(1 << 18));
        while f.read_exact(&mut page).is_ok() { match find_fill_pattern(&page) { Some([0, 0, 0, 0]) => {}, Some(_) => n += 1, None => { n += 1; v.push(page) } } }
        (n, v) }).collect();
    let gib = dumps.iter().map(|d| d.0).sum::<usize>() as f64 / 262144.;
    let totals = dumps.par_chunks(if a[2] == "one" { 99 } else { 1 }).flat_map(|dumps| {
        let mut seen = HashSet::new();
        let pages: Vec<&Page> = dumps.iter().flat_map(|d| &d.1).filter(|p| seen.insert(Fingerprint::compute(p))).collect();
        let mut first = [0.; 8];
        let blocks: Vec<Vec<u32>> = if profile == Effort::Fast { (0..pages.len() as u32).collect::<Vec<_>>().chunks(profile.ppb()).map(<[_]>::to_vec).collect() } else {
            let (s, t): (Vec<Vec<_>>, Vec<f64>) = pages.par_chunks(4096).map(|c| { let t = now(); (c.iter().map(|p| PageSummary { sketch: Sketch::compute_with_bases(p, &bases), owner: 0 }).collect(), now() - t) }).unzip();
            let t0 = now(); let b = arrange_pages(&s.concat()); first[1] = t.iter().sum::<f64>(); first[7] = now() - t0; b };
        let mut r: Vec<[f64; 8]> = blocks.par_chunks(1024).map(|blocks| {
            let (mut e, mut tables, mut bytes) = (BlockEncoder::with_bases(profile, EncodingSet::SUPPORTED, &bases), SegmentTables::new(profile), vec![0; HEADER_SIZE]);
            let (t, mut indexes, mut c) = (now(), vec![], Vec::<Page>::new());
            bytes.reserve(32 << 20);
            for (i, b) in blocks.iter().enumerate() {
                c.clear(); c.extend(b.iter().map(|i| pages[*i as usize]));
                let (enc, out) = e.encode_block(&c);
                tables.set_block(i, BlockEntry::new(bytes.len(), enc, c.len(), out), &[]); tables.add_bases(enc, out); bytes.extend(out);
                indexes.extend((0..c.len()).map(|k| i * profile.ppb() + k));
            }
            let t = now() - t;
            let h = tables.build_header(SegmentId(1), DomainId(1), bytes.len());
            bytes[..HEADER_SIZE].copy_from_slice(h.as_bytes()); bytes.extend(tables.get_trailer().concat());
            let (s, mut reader, n) = (Source(bytes, &bases), PageReader::default(), indexes.len() / 16);
            let d = now();
            for k in 0..n { reader.read_page(&s, &h, PageIndex::from_usize(indexes[(k.wrapping_mul(0x9e3779b97f4a7c15) >> 20) % indexes.len()])).unwrap(); }
            [s.0.len() as f64, 0., t, now() - d, n as f64, blocks.len() as f64, indexes.len() as f64, 0.] }).collect();
        r.push(first); r
    }).reduce(|| [0.; 8], |x, y| std::array::from_fn(|i| x[i] + y[i]));
    let t = totals;
    println!("{:.1} MiB ratio {:.3} sketch {:.2} arrange {:.2} encode {:.2} s/GiB read {:.1} us pages/block {:.1}", t[0] / 1048576., gib * 1073741824. / t[0], t[1] / gib, t[7] / gib, t[2] / gib, t[3] / t[4] * 1e6, t[6] / t[5]);
}
