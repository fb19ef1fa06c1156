# F1421: an erasure misses the backup of a key whose type a swap has changed

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** A backup has a text key such as `'000042'` or an upper-case UUID, and a swap makes the key `bigint` or `uuid`. An erasure with the original text succeeds, even with `'both'`, and a restore returns the value.
- **Cause:** `runRequest` converts the argument for the named table first, and `appendSubjects` derives the related keys from that canonical value. F1371 also remains for 22007, 22008 and 42804.
- **Fix:** A related table of another key type gets the conversion of the caller's text too, also in a repetition. `'both'` gets 55000 if that may select the holder of another spelling, as when a text table has `'042'` and `'42'`. After any error of the named table's arguments, `'both'` tries the related tables.
- **Limit:** Only the caller knows the earlier spelling, so an erasure of `42` does not find `'000042'`. The key store is indexed by the stored key.
- **Tests:** `TestErasureReachesTheCallersSpellingInAReplacedTable`, `TestRepetitionReachesTheCallersSpelling`, `TestBothRefusesTwoSpellingsWithHolders`, `TestBothReachesAKeyThatOnlyTheReplacedTableCanHave`.
