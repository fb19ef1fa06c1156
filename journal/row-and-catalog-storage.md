# Row and catalog storage

## Encoding rows on the replay path

The first version built each row in a 256-byte array on the stack and copied it to an exact allocation.
That guess was wrong: `go build -gcflags=-m` showed the array on the heap, because appending through
`*codec.Writer` makes the buffer escape. Rows are now built in one buffer of estimated size. In the same
change, the old values of an indexed row moved to the Context's value stack.

`go test ./internal/sql/table -bench Update -count 3` (a Get and an Update on `kvtest`). The machine was
shared, with a load average of 13 to 18 on 32 cores, and the versions were not alternated, so the
allocation figures are more reliable than the times.

| Update of | Stack array | Estimated size |
|---|---|---|
| A plain column (only the buffer change applies) | 967 to 990 ns, 312 B, 4 allocations | 766 to 819 ns, 64 B, 3 allocations |
| An indexed column (both changes) | 2,279 to 2,441 ns, 1,064 B, 12 allocations | 1,435 to 1,575 ns, 168 B, 8 allocations |

An update finds its changed columns by comparing encoded fields, not from the statement's SET list, so
assigning an unchanged value keeps the index's shard out of the footprint.

## Catalog versions

With a plain counter, the catalog inside a transaction that rolls back has the same version as the next
committed one, and a cached plan would match both. A version is therefore a counter in 24 bits and a hash
of all changes in 40. A change to a table also gives its referenced tables the new version, transitively,
because their cascades and erasures reach it.

## Expressions in the catalog

Defaults and CHECK constraints are copied from the statement's text by token offsets. Deparsing the tree
was not tried: copying cannot change the meaning.

## Constraints on personal columns

A CHECK on a personal column is refused, because it could block an erasure and updates from abroad.
NOT NULL is accepted with a warning, and makes an erasure fail with 23502 as it does in PostgreSQL.
