# F366: an earlier restore made a backup of the current holder count as the former one's

- **Found by** the `inheritance` tester.
- **Symptom:** a successor adopts `tuesday`, takes `wednesday`, reuses a key and takes `thursday`. After a restore of `wednesday`, `'current'` left the live holder's name in `tuesday`, and `'former'` destroyed it. So it was with the backup of a second successor of the first restored backup.
- **Cause:** every backup that diverges from any restore in the history, and follows those that it listed, counted as a former holder's. A take-over or a later restore may since have compared its keys.
- **Fix:** the fix of [F340](bug-f340-several-adopted-backups.md) exempts the backups that a take-over has compared, which removes the first trigger. A later restore now records the backups that it has compared in an event `HoldersCompared`, and an erasure exempts those too.
- **Tests:** `TestSecondRestoreRecognizesItsHolderInABackupThatTheFirstTakeOverAdopted` and `TestThirdRestoreRecognizesItsHolderInABackupOfAnotherSuccessor`.
- **Cost:** one more event for such a restore, and one more list in a pending erasure of program version 3.

## The tester's model

Real clusters ran the same 1,320 histories of a key, over five or six generations in the longer ones, before and after the fixes of F363, F364 and F366. Both builds had the fix of F340.

| | Before | After |
|---|---|---|
| Backed-up values wrongly kept or removed | 16 | 0 |
| `'former'` erased several holders | 78 | 0 |
| `'former'` got 55000 with one holder left to erase | 45 | 49 |
| An erasure asked about a key that nobody had reused, after a `TRUNCATE` | 18 | 18 |

In the four new refusals, a lost history had erased a second holder.
