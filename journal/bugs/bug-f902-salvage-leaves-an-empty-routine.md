# F902: a salvage export leaves a routine with an empty body

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** After the load, a procedure whose parameter type had been renamed succeeded and did nothing.
- **Cause:** `post-data.sql` created a stub with the body `BEGIN END`, and then replayed the routine's original text. That text no longer compiled, and the script does not stop at errors.
- **Fix:** The statement is built from the catalog's signature, options and body, under `check_function_bodies = off`. A stub that still remains raises an error.
- **Cost:** `pg_get_functiondef` in the new cluster has the generated text instead of the original one. The round trip therefore compares each attribute of `pg_proc` instead of that text.
- **Test:** `TestSalvageRoundTrip`.
