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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Read modes

- No mode includes what another region has just acknowledged. That takes a session token.
- In mode `session` it waits, and can get 55R01, only if the snapshot is newer than the local copy: just after the session
  wrote, or if the statement reads its own home too. Use this mode for frequent reads of another home.
- In mode `stale` a statement reads at the position of its most delayed home, and does not wait for another
  region. It gets 72000 if the versions at that position are gone and it is over 60 s old. It waits and fails as in the
  other modes if it needs a value that was erased since that position, if every replica of its rows has restarted since, if a routine as it was defined there writes, or if it was prepared with columns that later DDL has given it.
- **An interactive transaction can wait in every mode, `stale` included.** Its first request fixes the
  snapshot. In mode `stale` that request waits for nothing, but a later read of another home may wait for its
  log, and get 55R01 in a cut. Read the most delayed home first, or send all the reads at once.
- A transaction that has written, read a row or the catalog, used a definition that has changed since, or rolled back an error of the schema keeps its snapshot. A later read in a stronger mode gets 25001.
