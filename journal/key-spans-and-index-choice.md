# Key spans, and choosing an index without statistics

## Problem

Every table with homes has a composite key, and the planner knew only conjunctions of `column op value`. So `(home, id) IN (...)`, `OR`, semi-joins and
conditions on grouped views scanned every home. That took 250 ms instead of 8, got 54000 above a million rows, and failed while any region was cut off.
Django's `bulk_update` has that form. A partial index had an entry for every row, `DESC` changed nothing, and an index on a column with two values
displaced a selective one.

One fact shapes every option: a client's literals are parameters, because they may be personal. A plan never sees `'pending'` or `'abc%'`.

## Spans

The conditions on a table are expanded to a bounded disjunctive normal form. Each alternative gives a path on an index. An execution evaluates them
to spans, sorts and merges those, and scans them in key order. The whole condition stays in the filter, so any superset of spans is correct. That is
what allows each bound to be crude: too many combinations shorten a prefix, and an operand that fails restricts nothing.

| Option | Why not |
|---|---|
| One scan for each alternative, with a set of visited keys | Loses the order, so keyset pagination over `(home, id) > (...)` would sort. It remains only for an `OR` over several indexes |
| Dropping a row list from the filter once its spans are exact | Exactness has many cases. Hashing the list makes the test O(1), and helps unindexed lists too |
| Turning `IN (subquery)` into a join | Join order is planned by rules, and would have changed for statements that were fine |

A plain conjunction still becomes the earlier scan, with its lazy lists, direct reads and flat reads. The 61 scans that the routines of five
workloads compile are the same at cluster versions 5 and 6.

The keys of a list needed no batching of their own: the gateway's read-ahead finds them by a preview after four misses.

## Guards

Whether `state = $1` implies `state = 'pending'`, whether `data->>$1` is the indexed field, and whether a pattern has a prefix are known only with the
arguments. Such a candidate carries guards, which each execution tests. For an equality the guard is the predicate itself with the operand in place of the
column, which covers any predicate on one column. That holds only for types whose equal values are identical, so not for `numeric`.

Keeping such literals in the text was rejected. The parser does not know the schema, and a plan for each literal would defeat the plan cache.

## Choice among indexes

| Option | Result |
|---|---|
| Statistics in the catalog of an era | Not built. Every refresh is a global write that invalidates plans, a histogram for each home would be needed, and counts of distinct values cannot tell `state = 'open'` from `state = 'paid'` |
| Rules, such as preferring the sorted index | Wrong for one of those two values, by the size of the table |
| Probing in the replay too | The entries of the losing index enter the footprint, and every write to them conflicts |
| **Probing at the gateway, with untracked reads** | Chosen. The memo of the record carries the index, so replicas agree |

The gateway counts 32, 128, ... 8,192 entries of each candidate, and takes the first that ends. A candidate that a `LIMIT` can stop is probed with the filter.
If none ends, the share of matches among the first 256 rows of each decides. A replay that finds no choice for its spans takes the first candidate instead of
aborting, so a changing operand cannot starve a transaction.

Stopping early when the first candidate's sample matches well was considered and dropped. `created` correlates with `id`, so the first rows of a
bad index often all match.

`LIMIT` over several homes or list elements needs no merge operator or coroutine. The scan leaves a span once that many of its rows have reached the sort.

## Personal lists

The first version looked up `phone IN (a, b)` in writes too. `TestProgramIsIndependentOfPersonalNumber` failed, rightly: each lookup puts 16 bits of a keyed
hash in the record, also of a value that no row has, and the scan had published none. So only a statement that is never sequenced uses the index for a list.

## Stored forms

A descending element is the complement of the ascending one, wrapped as a byte string, so nothing that measures or hashes elements changes. An index whose
first element is descending is stored reversed and scanned backward. Most `DESC` indexes therefore keep the earlier bytes, and the partition value stays plain.
Flags in the definition select the forms, so older indexes stay as they are. A foreign key does not search a partial index, unless its predicate only excludes NULL.

## Catalog queries

The first query after DDL built the rows of a relation for all tables. Eleven relations now build them for one table, found by name or OID. The snapshot that
assigns OIDs is still built for the whole catalog, once for each version.
