# F285: an erasure destroys the value of a row that only shares a key with its subject's

- **Found by** the model of owners, in the runs of [F284](bug-f284-later-ownerless-row.md).
- **Symptom:** a subject key is withdrawn and declared again. The erasure of a rider who had a card's key at another time destroys another value under that key in a backup.
  Without a withdrawal, 1 of 30,000 seeds (22144) shows it: a rider has the key before a `TRUNCATE`, and again after a backup that has it without an owner.
- **Cause:** an erasure lists the keys of its subject's rows, but not when each was the subject's. F284's fix infers that from the key's last detachment, which a declaration makes stale.
- **Attempt:** that fix reduced the failing seeds from 412 to 263 of 4,000. The rest needs an interval for each listed row, which was not built.
- **Test:** the expected failure `eraseFormerOwnerAfterRedeclaration`. The model accepts these removals after a withdrawal.

## Outcome with format 4

Fixed: an owner's secret protects only the rows that a backup has bound to it. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
