# F2121: the 23505 of a resend outlasts `statement_timeout`

- **Status:** Fixed.
- **Found by** the author of the [final check](../final-check.md), with seed 910412 of `TestSlowMachinesMatchSerialExecution`.
- **Symptom:** Beside a slow machine, a resend with a timeout of 19 ms got its correct 23505 after 118 ms.
- **Cause:** `confirmDuplicate` read the claim and then its erasures through one nested session. Its timeout was the caller's remaining time at its creation, and each page of a scan started that timeout again. The wait for the era before the first page had no deadline at all.
- **Fix:** `startNestedCall` gives the nested session the caller's deadline, which no later call extends. A resend whose confirmation times out gets 57014, not the 40003 that was first proposed: that would make a second attempt of the key appear committed (F770).
- **Test:** `TestResendWithSlowReadsEndsAtStatementTimeout` delays each remote read by 170 ms. Without the fix, a resend with a timeout of 200 ms takes 351 ms. It replaces an expected failure that depended on the schedule of one seed, and stopped failing after unrelated changes.
