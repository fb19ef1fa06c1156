# F179: a retry drew from the sequence that its discarded attempt had rewound

- **Found by:** the `replay` tester.
- **Symptom:** `INSERT ... SELECT nextval(s) FROM pending; SELECT setval(s, 1, false)` in one string, beside inserts into `pending`, committed the numbers 4 to 9 and 1 to 7.
- **Cause:** An attempt publishes its `setval` before its submission. A retry with more rows used up the spare draws, and then drew from the rewound sequence.
- **Fix:** Such a draw gets 40001, since the sequence's old position is gone. A retry that needs no new value still commits.
- **Test:** `TestRetryDrawsNoValueThatItsOwnSetvalRewound`.
- **Cost:** A transaction that is sent whole can get 40001. Its `setval` stays, as in F024, so a client's own retry draws from the new position.
- **Remains:** After a forward `setval`, the retry's additional draws are distinct, but lie past its value.
