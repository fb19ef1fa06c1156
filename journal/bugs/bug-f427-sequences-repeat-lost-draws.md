# F427: after `recover`, `nextval` repeated a value that a surviving row had

- **Status:** Fixed from cluster version 5 on, for as many lost draws as the skip covers.
- **Found** by asking what else, after [F472](bug-f472-published-change-without-its-work.md), carries a local commit into another log.
- **Symptom:** eu drew an ID for a row in us, and then lost the end of its log. After the recovery the next insert drew the same ID, and got 23505.
- **Cause:** A region's counter is a row in its own log, and the reservation is a transaction of its own.
- **No exact repair exists.** The number of lost draws was only in the lost batches. A drawn value can reach any column through any expression, or only the client, so no scan finds the highest.
  Take two runs in which one zone stops at the same moment, and the others then draw no value, or all values. Both leave that zone with the same bytes, so `recover` must act alike, and only exhausting the sequence is right for the second.
  A ceiling on the draws would have to be stored in the stopped zone or in another region, so `nextval` would stop during the loss of a zone or a cut, which the manual excludes.
- **Fix:** At first the procedure only told the operator to skip values. Now each node that takes part submits `skip_lost_draws`, and reserves no value until that has committed. A row with the ID of the recovery makes the call take effect once.
  Each counter skips 1,000,000 values and an eighth of those that it has reserved, but at most an eighth of those that remain, so no sequence is exhausted. The plan states that.
- **Rejected on paper:** A skip that is proportional to the outage. After a day it would overflow an `integer` column that draws from a `bigint` sequence.
- **Cost:** Every recovery leaves that gap, even one that lost nothing. A node that joins before the skip has committed does not wait for it.
- **Test:** `TestRecoverSkipsTheLostDrawsOfSequences`.

The expected failure `F427` shows what remains.
