# F024: statements after a failed INSERT ran setval and changed locks

- **Found by:** the `sql` and `concurrency` testers.
- **Symptom:** `INSERT` of a duplicate, then `setval`, in one string: 23505, but the sequence was rewound.
- **Cause:** The dry run assumed that the key was absent, and performed irreversible calls on that guess.
- **Fix:** `setval` and unlocks change only the session's memory until `settleFunctions`, which runs once the outcome says which calls were reached. Draws after a pending `setval` advance it, so one global write publishes both. A lock or a sleep first makes the dry run read its assumed keys. Checking on a snapshot alone would not do: of two concurrent seed scripts, the loser would still rewind the sequence.
- **Test:** `TestDiscardedAttemptLeavesNoSessionState`.
- **Cost:** `setval` now follows the commit of the statements sent with it. If the gateway dies or is cut off between the two, they have committed without it, and the client sees 40003 or a lost connection. An unlock of an older lock, after a read and before a wait in the same one-shot transaction, takes effect only at its end.
