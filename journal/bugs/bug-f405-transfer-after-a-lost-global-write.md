# F405: `recover` ignores a lost `global` write that a transfer read (open)

- **Found by:** the `fences` tester.
- **Symptom:** A global price rose from 10 to 50, a transfer moved that amount, and us updated the credited row. Both regions lost two zones, and with them the new price. `recover eu,us` exited 0 and stated no fork. The replay debited 10 and the write set restored the credit of 50, so the balances summed to 240 instead of 200.
- **Cause:** `membership/recovery_dependencies.go` omits the global log, so neither the start of the comparison nor `mayChangeResult` considers its end. It is [F396](bug-f396-transfer-after-a-lost-write.md) with the input in a global table.
- **Fix:** no fix was attempted.
- **Test:** `recoverTransferThatReadLostGlobalWrite` is the expected failure.

**Outcome.** The [new plan](../recovery-plan.md) counts each record of a lost era as in doubt, and lists it. It refuses if a write set follows. The tests are `TestRecoverReplaysATransferThatReadALostGlobalWrite` and `TestRecoverRefusesAWriteSetOnlyAfterALostSchemaChange`.
