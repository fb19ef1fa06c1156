# F383: the status of an erasure returned to `pending`

- **Found by:** the `histories` tester.
- **Symptom:** A backup existed. An erasure of an eu subject through us got 40003, and then the status `committed`. After eu was cut off, the same session got `pending`.
- **Cause:** Every call asked the home to record the erasure in its backups again, and reported no answer as `pending`.
- **Fix, in part:** A gateway remembers up to 4,096 confirmations, and keeps answering `committed`. One without a confirmation returns 55R01 for a silent home.
- **Test:** `TestCommittedErasureIsNotPendingInACut`.
- **Cost:** An erasure that was never recorded also gets 55R01 in a cut, instead of `pending`.

## Still open

A gateway without the confirmation cannot answer `committed` in the cut. It still answers `pending` if the home's log is current and no
confirmation arrives within 1.5 s, as when a backup has become unreachable. `pollErasureAfterBackupIsUnmounted` is the expected failure.

| Alternative, not implemented | Why not |
|---|---|
| Answer `committed` without the home | It acknowledges an erasure that a restore may undo |
| Return 55R01 for every missing confirmation | The manual promises `pending` for an erasure that an unreachable backup lacks |
| Log the confirmation in the home | This is the complete fix. It needs a new stored record, because only the backup's ledger holds that fact now |
