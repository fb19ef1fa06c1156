# Unfinished work

## Filters and aggregates at the owners

This design is not built.

- After a scan's first pages, the owner compiles the statement's descriptor and returns a reduced page: the rows that pass the filter, or each group's first row with its partial states.
  The gateway still merges in key order. A row whose filter fails with an error is passed on, so errors and the order of groups stay the same.
- Only exact aggregates merge. A sum of floats depends on its order.
- Each answer also names the midpoint of the remaining keys, so the gateway can double its parallel ranges in each round, within a memory bound.
