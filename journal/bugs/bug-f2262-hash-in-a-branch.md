# F2262, F2263: a hash in a branch logs its input, or fails although it is skipped

- **Status:** Fixed, at every cluster version. Both were remainders of [F2201](bug-f2201-hash-logs-its-inputs.md).
- **Found by** comparing hashes in each position of a statement with `2bd654c9`.
- **F2262:** `CASE WHEN $1 = '' THEN hash ELSE md5($1) END` logged `$1` for its condition. The gateway now also computes the conditions on arguments in a `CASE`, `AND` or `OR` that has a hash, and logs their truth values.
- **F2263:** `CASE WHEN $1 ~ '^[0-9a-f]+$' THEN md5(decode($1, 'hex')) END` failed for other input, even in a read, because the gateway computed every hash. A failed hash is now NULL if such a condition shows that each of its uses is skipped.
  If only a condition on a row guards it, it still fails, as in PostgreSQL, which folds constants.
- **Rejected:** Computing every expression over an input at the gateway. Out of their context, literals can get other types.
- **Test:** `sql/testdata/hashed_arguments.txt`.
