# F1965: an erasure misses a backed-up value whose row got another key and owner before its subject key

- **Status:** Open.
- **Found by** the tester of the operator's tools.
- **Symptom:** A charge changed its primary key and kept its value. Its card passed to rider 1, and got its subject key. After that rider's acknowledged erasure, a restore of a time before the key change returned the value.
- **Cause:** Both rewrites look for a value only under the key that its row has in the backup. They take this one for replaced, and bind it to the earlier owner.
- **A fix needs** a search of the whole partition, in the copy as of the declaration and in each version of the changes. Without an index of references, that is quadratic in the rows of a partition. It was not attempted.
- **Test:** The expected failure `F1965`.
