# The home `world`

Problem: a row of a region is unwritable for everyone else while that region is cut off, and every write
to a `global` table opens an era. `world` is a home whose log spans the regions.

## Its ID

| Option | For | Against |
|---|---|---|
| A fixed ID, 62 | Independent of the region list | Every slice indexed by home needs 63 elements or a mapping, in the shard's inner loops |
| The ID after the last region (chosen) | Homes stay consecutive | Keys store it, so adding a region would change its meaning |

A node refuses a checkpoint of another region list, so the stored ID cannot be misread. Adding regions to
a running cluster would have to give a new region the ID after `world`.

## Cost while unused

Nine nodes in eu, us and br with real delays and no load. Three runs of each version, side by side on a
machine with a load average above 100, so the figures are noisy.

| | Without `world` | With it, sealing every 100 ms |
|---|---|---|
| Cores used by all nodes | 1.02, 0.99, 0.95 | 1.11, 1.03, 1.07 |
| `SELECT count(*)` over all homes, at eu (ms) | 161, 174, 179 | 260, 234, 248 |
| The same at us | 116, 117, 119 | 300, 301, 303 |
| The same at br | 159, 164, 168 | 345, 345, 356 |

A scan of all homes waits for the log of `world` even if the table has no such row. An empty local copy
proves nothing, since an insert below the snapshot may be on its way. A flag in the table's definition
would prove it, but the first write would then need a global transaction before it, which a transaction
with a fixed snapshot cannot wait for. That was not built.

## What the first design missed

- With two regions the group first took the global log's election timeout of 2 to 3 s. In the simulated
  outage of one node, the preferred leader, the slowest transaction then took 5.06 s, above the test's
  limit of 5 s. With the short, staggered timeouts that larger clusters use, it took 1.30 s.
- In a cluster of one region, a write over all homes became cross-border, and no other region exists to
  certify the region's log. Such a log now counts as certified, which is safe because no view can remove it.
- A lookup in a personal index over all homes would have failed on `world` with 42501. It skips that home.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The home `world`

A row whose home is `'world'` belongs to a majority of the regions, so the majority side of any cut can
write it. Use it for shared rows that must outlast the loss of a region and are written too often for a
`global` table, or together with homed rows.

```sql
INSERT INTO riders (home, id, balance) VALUES ('world', 1, 500);
```

| Topic | Rule |
|---|---|
| Log | One partition, in a Raft group that spans the regions like the global log's. Every region mirrors it |
| Writes | Cross-border from every gateway: the way to the log's leader, its round trip to a majority, and the way back |
| Commit rule | Its committed batches count as certified, as do those of a cluster's only region. It is in every view, and is never fenced |
| Personal columns | Must be null: a value gets 42501 |
| Reads | From the region's own copy. A read whose snapshot lies above that copy, as every `fresh` one does, waits until the next seal has committed and arrived. An idle log seals every 100 ms, or every 10 ms with one region |
| Statements without a condition on the home | Include it, in name order, even if it has no rows. They then wait for its log, and fail with it |
| Eras | Its leader enters an era once any region has mirrored it, so it does not depend on its own region's quorum |
| Loss of its leader | Statements wait for the election, up to 5 s |
| Cut-off region, or a cut in a cluster of two regions | Writes get 55R01, as do reads that need a newer copy. Mode `stale` reads the old copy |
