# F427: after `recover`, `nextval` repeated a value that a surviving row had

- **Found** by asking what else, after [F472](bug-f472-published-change-without-its-work.md), carries a local commit into another log.
- **Symptom:** eu drew an ID for a row in us, and then lost the end of its log. After the recovery the next insert drew the same ID, and got 23505. The plan had not said so.
- **Cause:** A region's counter is a row in its own log, and the reservation is a transaction of its own.
- **No exact repair exists.** The number of lost draws was only in the lost batches. A drawn value can reach any column through any expression, or only the client, so no scan finds the highest.
  A fixed skip would be too small after a long loss, and would exhaust a `smallint` sequence.
- **Outcome:** The plan states the loss for each region before any change, and the procedure has the `setval` that skips the values.
- **Test:** `TestRecoverSkipsTheLostDrawsOfSequences`.
