# F1702: one row with over 64 MiB of text stops the load of a salvage export

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** With a `bytea` of 34 MB, `load.sql` stopped at the limit of `COPY`, although the report said `complete`.
- **Cause:** Hexadecimal text doubles the size, and the export did not measure its lines.
- **Fix:** Such a row gets a file in the binary format of `COPY`, which `load.sql` loads.
- **Limit:** A row that exceeds 64 MiB in that format too, such as one with a long JSON text, still stops the load. This is from the code, and was not run.
- **Test:** `TestSalvageLoadsARowWhoseTextExceedsTheLimitOfCopy`.
