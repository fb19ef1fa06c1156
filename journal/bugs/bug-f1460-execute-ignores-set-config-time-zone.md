# F1460: `EXECUTE` ignores a `set_config` of the time zone in the same query string

- **Status:** Fixed.
- **Found by** a tester of the fix of F951.
- **Symptom:** A `timestamptz` argument of `EXECUTE` was read in the previous zone, and stored without an error.
- **Cause:** `bindExecute` decoded its arguments while the `set_config` was still queued.
- **Fix:** It runs that call first, as a Bind does.
- **Test:** `TestSetConfigAppliesAtOnce`.
