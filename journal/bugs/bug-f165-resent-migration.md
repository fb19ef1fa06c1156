# F165: a resent keyed migration got 42P01

- **Found by:** the `histories` tester.
- **Symptom:** The resend of `INSERT ... SELECT FROM old; DROP TABLE old` did not get 23505.
- **Cause:** It was compiled before its key was checked.
- **Fix:** Part of that of [F046](bug-f046-small-differences.md): a missing name checks the key.
- **Test:** The case of a resent migration in `whole_transaction_test.go`.
- **Cost:** None.
