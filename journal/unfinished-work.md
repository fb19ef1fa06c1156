# Unfinished work

These commits are in the history, but not in the product. Each has its own journal entries, except the last.

| Work | Commits | What it lacks |
|---|---|---|
| The bucket map | `3f749366`, `2bac4cfb`, `a99a9fa3`, `d94a4802` | The fix of F651. A cut can delay the old owner's purge past the deadline, and a restart repeats a copy |
| Adding and draining replica sets | `ad77468a` to `cf9605a0` | A node crashed in `receiveQuarantine` while a zone grew to eight nodes |

The bucket map was merged and then reverted. No command used it.

## Filters and aggregates at the owners

This design is not built.

- After a scan's first pages, the owner compiles the statement's descriptor and returns a reduced page: the rows that pass the filter, or each group's first row with its partial states.
  The gateway still merges in key order. A row whose filter fails with an error is passed on, so errors and the order of groups stay the same.
- Only exact aggregates merge. A sum of floats depends on its order.
- Each answer also names the midpoint of the remaining keys, so the gateway can double its parallel ranges in each round, within a memory bound.
