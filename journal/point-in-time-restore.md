# Point-in-time restore

This design is not built, and none of it has been tested.

| Problem | Plan |
|---|---|
| Writers | Each home has chains of increments, one for each class `bucket % N`. Any node reads a class with `changelog.Reader` and creates the next number exclusively, so zones take over without a gap. Class 0 also holds home `Global` |
| Cost | Encrypt only the references that `Change.Previous` lacks. A restore takes the others from earlier versions of the key |
| Secrets | Use each version's position as its stamp, and record the erasures below an increment before encrypting it |
| Holders | `Keyring.FindKey` assumes one holder of a key in each backup, so increments need a backup number of their own. A holder row as of a position comes from the stream if the live one is newer |
| Erasures within the lag | They must not wait for the archive, which a transaction in doubt holds back. The writer registers its targets, reads the later erasures, and omits the values that those may mean |
| Repeated erasures | `selectUnerasedBackups` must count a secret that was issued after the last erasure |
| Later subject keys | The ledger records the links under which each table was encrypted. Erasures that follow another stay pending on the backup |
| The restored position | It precedes the first change in the global order whose time exceeds the limit. A staged change without a homed record is discarded |
| The merge | A temporary `lsm.Store` holds the last version of each changed key, as ciphertext |
