# F083: a personal computation in a write was outside every memory limit

**Symptom.** Found by the `stress` tester. `SET note = note || $1` on 8,000 rows took the gateway past 3 GB.

**Cause.** A replay cannot count the size of a personal value, so reconnaissance did not either.

**Fix.** The recorder charges each value that it defines to the session's memory, apart from the replicated budget.

**Tests.** `TestLimitsOfPersonalValues`.

**Cost.** None.
