# The index at a terabyte

The index maps a fingerprint to a page. It began as 64 `hashbrown` tables of 32-bit locations, which compare keys in the
segments' own fingerprint arrays: 5 bytes per slot.

The terabyte benchmark did not test it. Its VMs only repeated twelve images, so 1 TiB had 3 million distinct pages. Half of each VM
is now distinct but nearly empty, which gives 136 million entries in a pool of 5 GiB. All figures are from
`coldpool-sim bench --rows terabyte` on virtual machines with 8 cores of an AMD EPYC, one run each.

With 30 million entries the event loop was saturated. By its profile, a lookup took 1.7 µs and an insertion 1.3 µs: a probe
misses the cache and the TLB for the control bytes, again for the slot, and again for each fingerprint whose 7-bit tag matches. All shards
also fill at the same rate, so they doubled together, reading every fingerprint in random order. The run ended when the service
did not answer a new VM in time.

| Index | Fill and evict | Restart |
|---|--:|--:|
| `hashbrown`, 64 shards | failed | about 170 s, extrapolated |
| One cache line per probe, batched; sized once after a restart | 834 s | 20.4 s |
| The same, rebuilt by 8 threads | 722 s | 5.9 s |

The third build also had a faster publication path, which explains its fill time. A later build on another machine of the same size took
487 s and 2.5 s. These machines differ in speed by up to a factor of two.

- **Buckets of one cache line** hold ten 16-bit tags, ten locations and a count of the entries that overflowed, so a removal needs no
  tombstone. Twelve 8-bit tags would save 1.5 bytes per entry, but about one probe in twenty would read a wrong fingerprint.
- **Batches of 64** load their buckets before any is examined, so the misses overlap. Large tables ask for huge pages.
- **Shards grow by different factors**, from 1.25 to 1.48, so their rehashes drift apart and an entry costs 8 to 12 bytes.
- **A restart** first collects the descriptors, then allocates each table once, and fills the tables in slices of about 50 ms.
  Faults never wait for it. A page published meanwhile may be stored twice, until compaction merges the copies.

The expectation for one thread was 30 ns per insertion. It was 150 ns with everything around it, and the profile still showed the
loads of the buckets first. So the shards are divided among threads. Each reads all fingerprints and keeps its own, which needs no lock.

The parts of the second row were not measured separately. Not tried: saving the tables on tmpfs across restarts. That would make a restart
nearly free, but the index would become state to version and to distrust.
