# F1421: an erasure misses the backup of a key whose type a swap has changed

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** A backup has a text key such as `'000042'` or an upper-case UUID, and a swap makes the key `bigint` or `uuid`. An erasure with the original text succeeds, even with `'both'`, and a restore returns the value.
- **Cause:** `runRequest` converts the argument for the named table first, and `appendSubjects` derives the related keys from that canonical value. F1371 also remains for 22007, 22008 and 42804.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
