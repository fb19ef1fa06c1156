# F128: `transaction_status` gives no outcome after a cut past retention (open)

- **Found by** the `histories` tester.
- **Symptom:** It failed for a write to `world`, and global writes stayed `pending`.
- **Cause:** Not traced. [transaction-status.md](transaction-status.md) predicts it.
- **Fix:** Not attempted.
- **Test:** the expected failure `F128` in `knownissues`.
