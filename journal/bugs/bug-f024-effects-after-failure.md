# F024: statements after a failed INSERT ran setval and changed locks

- **Found by:** the `sql` and `concurrency` testers.
- **Symptom:** `INSERT` of a duplicate, then `setval`, in one string: 23505, but the sequence was rewound.
- **Cause:** The dry run assumed that the key was absent, and performed irreversible calls on that guess.
- **Fix:** `setval` and unlocks change only the session's memory until `settleFunctions`, which runs once the outcome says which calls were reached. Draws after a pending `setval` advance it, so one global write publishes both. A lock or a sleep first makes the dry run read its assumed keys. Checking on a snapshot alone would not do: of two concurrent seed scripts, the loser would still rewind the sequence.
- **Test:** `TestDiscardedAttemptLeavesNoSessionState`.
- **Cost:** `setval` now follows the commit of the statements sent with it. If the gateway dies or is cut off between the two, they have committed without it, and the client sees 40003 or a lost connection. An unlock of an older lock, after a read and before a wait in the same one-shot transaction, takes effect only at its end.

## Three regressions, and the design that replaces `setval` after the commit

- **Found by:** the `sessions` tester.
- **Symptom:** Two sessions committed one ID after a forward `setval`. A lock passed on before the `setval` made under it. A deferred call committed in a cut and lost its `setval`.
- **Cause:** `setval` followed the commit, and the draws after it reserved nothing.
- **Fix:** It is published before the next draw from its sequence, the release of a lock, or the commit. A dry run that has reached it on guessed rows is first repeated on a fresh snapshot. Retries reuse the publication and its draws. Whether it moves forward is decided before that snapshot, so the loser of two concurrent seed scripts rewinds nothing.
- **Test:** `TestSetvalPrecedesDrawsUnlocksAndCommit`. In `TestLocksAndStatusAfterAnUnknownOutcome`, the subtest that waited for a late `setval` now requires it with the commit.
- **Cost:** A second dry run, and a global write between it and the commit, so more retries under contention. A staged change repeats its backfill if it must start again.

## A setval that the final attempt does not reach (partly fixed)

- **Symptom:** A conflicting write made the transaction fail or skip a `setval` that a discarded attempt had published. The sequence stayed rewound.
- **Fix:** Regions retain their earlier counters, and one more global write makes those current again before the client gets its answer.
- **Test:** `TestSetvalRepeatsNoValueByItself`.
- **Remains:** Other sessions see the call until then. It stays if another session has called `setval` since, if a draw has followed a forward call, or after a timeout or fault. Closing that needs one commit across the global log and a home's.

## Conflicting writers wait (partly fixed)

- **Problem:** The publication lies between the snapshot and the commit, so the window for a conflict lasted a whole global write.
- **Fix:** A dry run that reaches `setval` reserves the rows that it has written or read by key, before its snapshot and for up to 3 s. Younger writers wait, as for PostgreSQL's row locks. It releases them at a lock wait, which would otherwise deadlock, and takes none in a cut.
- **Result:** With the conflicting insert sent between 100 ms before and 500 ms after the transaction, a `setval` stayed after 23505 in 203 of 255 rounds, and now in 8 of 435. From a region 150 ms away it was 178 of 222, and is 63 of 253.
- **What failed:** Reserving in every dry run. A deferred call first runs one to find its homes, and then waited for its own reservation until it failed for good.
- **Test:** `TestSetvalPrecedesDrawsUnlocksAndCommit`. The expected failure now waits for a lock, since a short sleep no longer shows the bug.
- **Cost:** Those writers wait for one global write. Reserving scanned ranges too was undone in [F235](bug-f235-setval-serializes-inserts.md).
- **Remains:** A write that was submitted before the reservation arrived or after it ended, or one into a range that was only scanned. No complete fix exists without row locks: the next holder of a lock must see the `setval` before the commit, and may then make that commit fail.

## Reserving during a lock wait (failed)

- **Tried** in commit 891dca9a: renew the reservation while the transaction waits for an advisory lock.
- **Result:** In the case of the expected failure, the lock's holder then waits for the row, and the transaction for the lock. The 23505 is gone, but both hung until the transaction's `statement_timeout` of 12 s, against 1.7 s before. PostgreSQL reports 40P01 there.
- **Why it is not kept:** Deadlock detection sees only advisory locks, and not the gateways' reservations. Writes in flight and scanned ranges would remain too.

## Outcome

Fixed by [committing `setval` with its transaction](../transactional-setval.md). The publication before the commit, its undoing and the reservation of rows are deleted.
