# F179: a retry drew from the sequence that its discarded attempt had rewound

- **Found by:** the `replay` tester.
- **Symptom:** `INSERT ... SELECT nextval(s) FROM pending; SELECT setval(s, 1, false)` in one string, beside inserts into `pending`, committed the numbers 4 to 9 and 1 to 7.
- **Cause:** An attempt publishes its `setval` before its submission. A retry with more rows used up the spare draws, and then drew from the rewound sequence.
- **Fix:** The first fix gave 40001, which a whole transaction must not get. Now a region retains its last 16 counters, and a retry draws from the one that its own `setval` has replaced. A retry with more draws between two calls no longer repeats both global writes, which had starved it (57014).
- **Test:** `TestRetryDrawsNoValueThatItsOwnSetvalRewound`.
- **Cost:** A larger row for a sequence that is often restarted. A retry that needs a counter from before 16 restarts gets 54000. Its additional values may follow a gap, or a forward `setval` that a draw has followed.
- **Same cause:** A retry with fewer draws called `setval` below its discarded attempt's value, which restarted every region. The `sequences` tester found that, and [the rule for `setval`](bug-f171-forward-setval.md) covers it.
