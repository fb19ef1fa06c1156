# F2121: the 23505 of a resend outlasts `statement_timeout`

- **Status:** Open. No fix was attempted. It has shown only in the simulation.
- **Found by** the author of the [final check](../final-check.md), with seed 910412 of `TestSlowMachinesMatchSerialExecution`.
- **Symptom:** Beside a slow machine, a resend with a timeout of 19 ms got its correct 23505 after 118 ms.
- **Cause:** `confirmDuplicate` reads the claim through a nested session that has begun no call, and so has no deadline. `confirmClaimClassification` has the same pattern.
- **A fix needs** the caller's deadline in that session, and 40003 when it expires.
- **Test:** The expected failure `TestKnownIssueF2121`.
