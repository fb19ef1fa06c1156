# Deciding a bounded add from two rows

## Problem

`kv.Store.Add` shows the statement the lowest and the highest row that pending versions allow. Replicas see
different intervals, yet must reach the same result and the same error.

## Options

- Evaluate the ordinary SET, WHERE and CHECK closures on both rows, and accept equal outcomes. This is wrong:
  `c > 5 AND c < 9` is false at 0 and at 20, and true between them. `c = 7` has the same defect.
- Split every condition into one-sided comparisons of one column. Each is monotonic, so equal outcomes at both
  ends hold for the whole interval. This is the choice (`plan/add.go`).

## Consequences

- An overflow is reported only on an exact row. Two overflowing ends may overflow in opposite directions.
- A CHECK violation has no "Failing row contains" detail, even on an exact row, and the write budget is charged
  by the number of deltas. Both would otherwise depend on the interval.
- If an operand fails or is NULL, the statement runs as an ordinary UPDATE, because whether that matters depends
  on the row. The operands do not depend on the row, so all replicas take the same path.

`TestBoundedAddMatchesOrdinaryUpdate` compares random intervals with the ordinary UPDATE of the exact row.
