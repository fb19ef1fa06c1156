# F2270: a write with `uuid_generate_v5(column, 'constant')` gets 42501

- **Status:** Fixed before it was released.
- **Found by** comparing writes with `2bd654c9`.
- **Cause:** The refusal of [F2201](bug-f2201-hash-logs-its-inputs.md) took the namespace for a key from a table, and the name for a hidden value.
- **Fix:** The UUID functions are never refused for that. Such a name is logged, as in `2bd654c9`. `hmac` with a key from a table is still refused at every cluster version, since its purpose is to hide the data.
- **Rejected:** Refusing only parameters. Drivers send constants as parameters too.
- **Test:** `sql/testdata/hashed_arguments.txt`.
