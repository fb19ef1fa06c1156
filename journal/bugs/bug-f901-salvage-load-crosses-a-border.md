# F901: the documented load of a salvage export sends personal values abroad

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** With several `-f` files in one `psql`, the CSV of one region went to a gateway of another, which refused it.
- **Cause:** `schema.sql` used `\connect` to give a table its home, and ended connected abroad.
- **Fix:** It writes `WITH (home = ...)`, and needs no other URL. The `load.sql` of the export's own region first checks the region of its gateway.
- **Test:** `TestSalvageRoundTrip`.
