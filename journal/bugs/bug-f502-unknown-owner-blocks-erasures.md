# F502: a backup's rewrite sometimes finds no owner for a row

`TestErasureReachesExactlyItsSubjectInABackup` failed in two ways, which had separate causes. Both are fixed.

## An unknown owner

- **Symptom:** The nodes logged "the owner of a row of table "c43_cards", which got a subject key later, is unknown: delete the backup", and the erasures stayed pending.
- **Cause:** The case declares a subject key, deletes the rows, withdraws the key and declares it again with another parent. The second declaration counted as decided only if a rewrite had recorded the first.
  That needed a 200 ms poll to fall between the declaration and the withdrawal. Otherwise the backup was current without the first key, and its capture was dropped unused. Four of four concurrent runs failed.
- **Fix:** The capture of a withdrawn key stays until a rewrite has used it, or another capture needs its memory. A captured declaration decides the later ones on its column.
  A rewrite ignores the captures that precede its backup or concern none of its missing links.
- **Wrong guess:** A race between the capture and the next statement. The failure reproduces with complete captures.
- **Test:** `TestReencryptionFindsTheOwnerOfAReplacedSubjectKeyInEverySchedule` tries each subset of the rewrites, and fails without either part of the fix.

## 40003 instead of 55000

- **Symptom:** The erasure of a reused key committed and got 40003, although the repository was reachable.
- **Cause:** The gateway allowed the check 3 s, and the agent halved that again. The check first waits up to 2 s for a rewrite. So every rewrite that took more than 1.5 s made the erasure skip its check.
- **Fix:** Only the gateway sets the timeout: half of the statement's remaining time, and at most 10 s. The wait for the rewrite gets at most half of that, also at another region's node.
- **Test:** `TestErasureAsksBeforeItsCommitWhileABackupLacksASubjectKey` blocks the rewrite.
