# F1880: the flag of F1783 makes every program count as 2^29 steps

- **Status:** Fixed. It was a regression of F1783, and never released.
- **Found by** the tester of the fixes to the gateway, by reading.
- **Symptom:** Every replay needed its home's one slot for long work, and no record was repaired. The reference workload at 5,000 a second showed no difference.
- **Cause:** The flag shares a byte with the step exponent, and `EstimateStepCount` did not mask it. The simulation had no key, so it never set the flag.
- **Fix:** The estimate masks it, and the simulation has a key.
- **Test:** `TestUUIDDoesNotFollowFromSeedAndStartTime`.
