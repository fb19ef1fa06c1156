# F1887: an erasure's status returns from `committed` to `pending` in another region

- **Status:** Fixed, unless the claim takes over 1.5 s to arrive. It was a gap in the fix of F383.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** us answered `committed`, the backup volume disappeared, and br answered `pending`.
- **Cause:** The gateway looked for the other regions' claims only before it waited for the backups.
- **Fix:** It looks again afterwards.
- **Test:** None in the suite. The tester's script failed twice without the fix, and holds with it.
