# F047: a lagging gateway logged a personal value as shared

- **Found by:** the `clients` and `leads` testers.
- **Symptom:** A migration made a column personal and returned. The next `INSERT`, `COPY` or `CALL` at another gateway of the region put the value on foreign links and disks.
- **Cause:** A homed dry run used the era that the node had executed. Replay aborted the record as a stale guess, but only after it had been mirrored, or sent abroad by the gateway itself.
- **Fix:** `confirmEra` fetches the region's read index once for each client call that may write or take an advisory lock, in every read mode, before anything is bound. Just before submission, `checkClassification` also binds again if an era that the node has received but not entered makes the statement use personal values. That covers DDL that another region has acknowledged, provided that this node has received it. A statement that is concurrent with the DDL, in a region that has neither acknowledged nor received it, is still classified by the old definition.
- **Test:** `TestLaggingGatewayUsesAcknowledgedDefinitions`.
- **Cost:** One round trip between zones before each write, shared by the requests of one batch of sockets. Rounds used to end after 200 ms, which would have stopped the writes of a zone behind slower links, so they now wait up to 800 ms while replies are late.

## COPY without a column list applied an old column order

- **Found by:** the `replay` tester.
- **Symptom:** A migration recreated a table in another column order. `COPY` then stored a phone number in a shared column, and sent it abroad: at a lagging gateway in mode `session` or `stale`, or in any mode if the migration committed before the data arrived.
- **Cause:** The columns came from a description of `SELECT *`, which confirmed its era only in mode `fresh`. The generated `INSERT` named them, and compiled in any later catalog.
- **Fix:** That description confirms its era in every mode. Each compilation of the `INSERT` checks that its columns still have their indexes, and otherwise the `COPY` [starts again](bug-f108-whole-transaction-conflicts.md).
- **Test:** `TestCopyUsesTheColumnOrderOfTheTableThatItWrites`.
- **Cost:** One more round trip between zones for a `COPY FROM` outside mode `fresh`. A `COPY` in a block can get 40001 where PostgreSQL would block the DDL.

## A region wrote before it received an acknowledged migration

- **Symptom:** eu replaced a shared column by a personal one while br was cut off. br then wrote it, and the value went abroad at the heal.
- **Cause:** DDL needs only a majority, and a cut-off region must keep committing.
- **Fix:** DDL that makes a column or parameter personal is compared, by name and by index, with every catalog that another region may still use. If it is shared in one, the DDL needs that region (55R01), and is acknowledged once that region's log has entered its era. Until then its status is `pending`.
- **Test:** `TestReclassificationNeedsEveryRegion`.
- **Cost:** Such DDL fails in a cut, and takes half a round trip longer. That includes dropping a shared column whose index a personal one takes.

## A resend acknowledged the migration early

- **Found by:** the `sequences` tester.
- **Symptom:** After its 40003, the migration was resent in the cut. It succeeded without a key, and got 23505 with one if its first write was not DDL.
- **Cause:** Only inputs that the DDL itself made personal were checked, and only duplicates whose failing request had DDL.
- **Fix:** DDL is checked for all personal inputs of the tables and routines that it names, even if it changes nothing. A duplicate is checked if its claim is global or staged.
- **Test:** `TestReclassificationNeedsEveryRegion`.
- **Cost:** While such a change is unacknowledged, other DDL on its table gets 55R01, and the duplicate of any global or staged transaction gets 40003.

## The status of a resend acknowledged the migration early

- **Found by:** the `retries` tester.
- **Symptom:** In the cut, the ID of the resend's 40003 was `committed` while the original's was `pending`.
- **Cause:** The status checked the classification only if the ID's era began with DDL. A resend may lie in a later era.
- **Fix:** An ID without a serial, as that 40003 has, is checked in any era.
- **Test:** `TestReclassificationNeedsEveryRegion`.
- **Cost:** Any other ID without a serial is also `pending` while such a change is unacknowledged.
