# Fresh reads of other homes

## Problem

A `fresh` read of only other homes ran at the read index of their mirrors, which trails the region's own log by half a round trip. A recorded history showed the
effect: W1 at br sorted before W2 at us through two read-write dependencies, and after W2's acknowledgement another session at us read br's row without W1.

## Options

They were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Wait only for the newest record of the region's log, not for its seal | The same wait in any region that writes. Replicas would have to track record positions, and a read's outcome in a cut would depend on other sessions |
| Take the highest read index of all homes | Exact, but a local read would then wait for a round of every mirror |
| **Start at the own home's read index, and acknowledge a write to only other homes once the own log has passed it** | Chosen. Such a write is at least half a round trip old when its outcome is known, so it waits only during an election |

The read then waits for one one-way delay and a seal, within the limit of a round trip plus 40 ms. Mode `session` keeps the old position.
