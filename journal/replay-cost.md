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

**Next.** The profile is flat except for UPDATE, which decodes every column and encodes it again (about
19% each). Copying unassigned fields from the old row would remove most of both.
