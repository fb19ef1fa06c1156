# F1330: a deferred call of a misspelled routine sends its arguments to every region

- **Status:** Fixed, unless the transaction continues after the error.
- **Found by** the tester of admitted limitations.
- **Symptom:** `CALL domicile.defer('set_nmae', 1, 'Ada')` got 42883, and `Ada` reached the links and the logs of other regions. With the right name, the personal parameter gives 42501 and nothing is logged.
- **Cause:** The routine is resolved when the call runs, and a gateway logs a transaction whose dry run has failed, since that failure may be a wrong guess.
- **Fix:** The gateway treats that 42883 as it treats 42501: it confirms the error on a snapshot, and logs nothing. This needs no gate.
- **What remains:** A transaction that catches the error, or rolls back to a savepoint, still logs the statement. The manual says that the arguments of `domicile.defer` are public.
- **Test:** `TestTriggersAndRepeatedWordsKeepPersonalValuesAtHome`.
