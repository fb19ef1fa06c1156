# F092: a bulk copy across a declared key never committed from a foreign gateway

**Symptom.** Found by the `privacy` tester. 10,000 copies were resubmitted until the timeout.

**Cause.** The home's node read every key of the footprint, one round trip after another, and the record's position left it at most 320 ms.

**Fix.** Each copy names the row of its source. The node reads those in batches, and the rest of the footprint only for values that are still missing. The
position allows for that time, doubled after each late attempt, up to 5 s.

**Tests.** `TestLimitsOfPersonalValues`.

**Cost.** A copy from abroad commits at least 1 ms later.
