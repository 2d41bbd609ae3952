# Similar pages

## Problem

In address order, 16-page blocks reach a ratio of 5.9 on 18 guests, or 6.7 with the filters. Much more is redundant
between distant pages. Each guest has the same kernel and library pages with other addresses in them, and holds the same
records in its page cache, its write-ahead log and its heap. A delta against a page of another block would use some of
that, but a fault would then decode two blocks, and one segment would pin another.

Instead, settling puts similar pages into the same block. zstd finds the shared strings, and the delta filter finds the
shifted pointers. [block-encoding.md](block-encoding.md) describes the corpus, the method and the filters.

## Design

A sketch is the five smallest hashes of a page's strings and an estimate of its complexity, in 20 bytes. Shared hashes and
adjacency make weighted edges, and clusters merge along the heaviest edges first until a block has 16 pages or an
estimated decode time of 100 µs.

| Arrangement | Shared | Separate |
|---|---|---|
| Address order | 6.67 | 3.43 |
| Aligned cells only, with pointers masked | 7.19 | 3.40 |
| Unaligned strings only | 8.70 | 3.83 |
| **Both** | 8.86 | 3.80 |

The wrong guess was that copies between guests would matter most. Copies of records within one guest matter far more,
and that gain depends on the workload: a guest that holds each record once should be near the second row.

A sketch takes 16 µs. Arranging takes 2 µs per page (2.3 µs at worst on three synthetic inputs of 2 million sketches), and
its peak memory was 112 bytes per page, besides its 32-byte input.

## The cost: sequential restore

A block now holds several runs of pages, and a sequential restore decodes it once per run unless the runs fall in one
batch that is sorted by block. Amplification is pages decoded per page restored, over one guest of each kind. A decoded
page costs about 4 µs. Pages that several guests share are modelled in the order of the first guest that has them.

| Block limit, adjacency weight | Shared ratio | Amplification: page by page / batches of 128 / of 2,048 / whole VM | Separate ratio | Amplification, batches of 128 |
|---|---|---|---|---|
| 16, 200 | 9.23 | 6.4 / 4.7 / 3.6 / 2.1 | 3.91 | 3.6 |
| 16, 600 | 9.06 | 4.1 / 3.1 / 2.6 / 1.7 | 3.85 | 2.3 |
| **16, 1000** | 8.86 | 3.1 / 2.5 / 2.2 / 1.6 | 3.80 | 1.9 |
| 16, 1400 | 8.36 | 2.5 / 2.1 / 1.8 / 1.4 | 3.71 | 1.6 |
| 16, 2400 | 7.49 | 1.9 / 1.6 / 1.5 / 1.3 | 3.53 | 1.3 |
| 12, 1000 | 8.69 | 2.7 / 2.2 / 1.9 / 1.4 | 3.78 | 1.8 |
| 8, 1000 | 8.43 | 2.2 / 1.9 / 1.7 / 1.3 | 3.73 | 1.6 |
| 8, 1400 | 8.00 | 1.9 / 1.7 / 1.5 / 1.2 | 3.64 | 1.4 |
| 16, address order | 6.67 | 1.4 / 1.2 / 1.0 / 1.0 | 3.43 | 1.1 |

The chosen row is the knee: a lower weight nearly doubles the amplification for 4%, and a higher one loses ratio quickly.
It costs about 10 µs of decoding per restored page, so one thread decodes 400 MB/s and faster restores need several. If
restore speed or fault latency comes to matter more, shorten the blocks before raising the weight: 8 pages lose 5% and
also cut the decode time to a mean of 28 µs and a p99 of 55 µs. Neither change affects the format.

## Limit on complexity

Without a limit, blocks of machine code and unrepeated text put the p99 decode time at 123 µs (shared) and 148 µs
(separate). The limit of 24,000 costs 0.9% and leaves 12.0 pages in the average block (10.9 separate). It is the one
constant that was adjusted on the reporting seed, down from 26,000, where the separate p99 was 101-112 µs. Blocks of 32
pages without a limit reach 9.35, with a mean of 110 µs and a p99 of 212 µs.

## Size of a round

Only pages that are arranged together can meet. Cutting the input, in owner order, into rounds of 1 GiB gives 8.48 (3.80
separate), and rounds of 256 MiB give 7.58 (3.61). A round should at least cover all cold pages of one VM.

## Rejected (tuning seed, shared)

| Idea | Result |
|---|---|
| 4, 8 or 16 hashes instead of 5 | 1.0% worse, 1.5% and 2.2% better; each hash costs 24 bytes per page while arranging |
| 6 hashes of 25 bits | 2.6% worse: chance matches join unrelated pages. 30 bits do as well as 32 |
| Strings of 16, 24 or 48 bytes instead of 32 | about 3%, 0.3% and 0.9% worse |
| Strings that may contain zero bytes | 2.7% worse: object headers crowd out the content |
| Strings that may contain bytes 0xff | a page of kernel pointers gets no masked cell among its hashes; a unit test found this |
| Printable strings only | 0.3% worse |
| Edges to the next 2 to 8 pages with a hash, instead of the next one | up to 0.5% better, for several times the edges |
| Ignoring hashes that more than 20 or 64 pages have | up to 0.8% worse |
| Several rounds of matching with summed edge weights | no better than one pass, in twice the time |
| Merging aligned groups of 2 or 4 pages first | a lower ratio at equal amplification |
| Charging each merge for the amplification that it adds | about the same ratio at equal amplification, with more code |
| Packing leftover clusters into any of the last 8 blocks instead of the last | 0.1% better |
| Keeping the order of merging within a block instead of address order | 0.2% worse |
