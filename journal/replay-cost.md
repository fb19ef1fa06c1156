# The cost of replaying a program

**Problem.** Every transaction is replayed on 18 nodes, so the SQL engine's budget is about 10 us.

**Design.** A program carries each distinct statement once, as a descriptor: the fingerprint of its
dependencies, its parameter kinds and its canonical text. Those bytes are the cache key, so a replay makes
one map lookup without allocating, and then one atomic load to see that the catalog version is the one
last verified. Executions are pooled, and routines keep their variables on the execution's value stack.
A replica that does not answer the gateway encodes no result, but charges the same budgets.

**Measured** with `GOGC=400 go test ./internal/sql -run '^$' -bench . -cpu 1 -benchtime 200ms`, seven runs
on a shared 32-core EPYC VM under other load. The store is a hash table that discards writes.

| Replay of | Fastest, us | Median, us | Allocations | Program bytes |
|---|---|---|---|---|
| `request_trip` | 6.7 | 9.1 | 43 | 186 |
| `start_trip` | 1.8 | 2.7 | 8 | 80 |
| `complete_trip` | 6.0 | 9.8 | 38 | 83 |
| `transfer` | 1.5 | 2.0 | 12 | 94 |
| A location update | 1.3 | 2.0 | 8 | 143 |
| `SELECT 1` (the fixed cost) | 0.24 | 0.36 | 2 | 52 |

**Tried and not kept.**

- A one-byte fast path in `codec.Reader.GetUint`: no gain (`complete_trip` median 9.6 us, `request_trip` 9.6 us).
- That, plus fast paths for NULL and small integers in `row.DecodeNext`: 9.3 and 8.6 us, about 5%, for a
  second copy of the varint logic.

**Wrong guess.** The first benchmark passed coordinates as literals. A decimal literal is numeric, so its
conversion to `personal.float8` is a personal computation with a memo entry: the location update had 219
program bytes and 21 allocations. Clients that bind parameters do not pay this.

## Allocation

With 36 processes on one machine the caches are cold, so bytes and allocations count for more than
instructions. Each cell is ns / bytes / allocations for one operation, after that row's change and those
above it; an empty cell means the same bytes and allocations. Times are the fastest of seven runs of 4,000
iterations on the shared VM. They vary by up to 2x between runs of the same code, so only the other two
numbers are reliable.

| Change | `request_trip` | `start_trip` | `complete_trip` | `transfer` | Location update |
|---|---|---|---|---|---|
| Before | 8812 / 1408 / 43 | 3139 / 304 / 8 | 10643 / 1288 / 38 | 2271 / 272 / 12 | 2372 / 224 / 8 |
| UPDATE copies unassigned fields | 8377 / 1120 / 34 | 1997 / 160 / 5 | 7815 / 888 / 27 | | 1650 / 192 / 7 |
| Keys, references and arguments in an arena | 6636 / 860 / 18 | 1725 / 131 / 3 | 6531 / 672 / 16 | 1707 / 226 / 8 | 1469 / 128 / 1 |
| Lookups need no consumer closure | 7627 / 556 / 7 | 2356 / 91 / 1 | 7375 / 538 / 11 | 2086 / 180 / 6 | |
| Pooled state of a bounded add | | | 6203 / 360 / 5 | 1405 / 18 / 0 | |

`BenchmarkRead` measures `NewTransaction`, `Bind` and `Run`. Its two scans include the test store's allocations.

| Change | Balance | Profile | Surge | Cell | Recent trips |
|---|---|---|---|---|---|
| Before | 1148 / 704 / 10 | 1509 / 928 / 13 | 2414 / 1408 / 21 | 2626 / 1676 / 20 | 18762 / 7348 / 57 |
| Arena | 954 / 679 / 9 | 1274 / 859 / 9 | 2112 / 1367 / 19 | 2304 / 1628 / 18 | 16690 / 6512 / 27 |
| Lookups need no consumer closure | 1191 / 591 / 6 | 2928 / 771 / 6 | 2638 / 1343 / 19 | 2713 / 1604 / 18 | 16895 / 6488 / 27 |
| Result rows allocated once | | | | | 11357 / 4544 / 20 |
| Two lookups join without a hash table | | | 1587 / 671 / 6 | | |
| A scan's equalities off the heap | | | | 2726 / 1428 / 16 | 14045 / 4432 / 18 |

`storage.Store.Scan` opened one Pebble iterator on the personal store for each row. With one for the whole
scan, `BenchmarkStore/Scan10PersonalRows` went from 90-120 us, 2670 bytes and 67 allocations to 61-76 us,
1760 bytes and 29 allocations (three runs each, both binaries at once; 26-36 us without personal values).

**The arena's cost.** It never reuses memory, because a `kv.Store` may retain keys. One retained key keeps
its 512-byte chunk alive, which is why chunks are small and why rows, which shards retain, stay out of it.

**Wrong guess.** The first arena encoded each reference into a local buffer and copied it. The buffer escaped
through `Reference.Encode(*Writer)`, so the recent-trips read grew to 8432 bytes with the same 57 allocations.
The stored field already has that encoding, and is now copied as it is.

**Not done.** `workspace.Replay` searches the footprint again for each access and scans each written row for
references, and UPDATE reads its key twice. None of these allocates or touches new memory. What a replay
still allocates is mostly the rows that it writes; a read allocates its `Transaction`, `Call` and `Result`.
