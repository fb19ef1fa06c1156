# F886: PREPARE ignores personal in its parameter types

- **Status:** Fixed.
- **Found by** the tester of privacy.
- **Symptom:** `PREPARE p (personal.text) AS UPDATE riders SET note = $1` stored its argument in a shared column, and so in every region.
- **Cause:** `runPrepare` kept only the OID of each type, which is that of the base type.
- **Fix:** The statement also keeps which parameters were declared personal, for each of its compilations. Descriptors had that flag already, so no format changes.
- **Test:** `TestStockClients/personal_types_of_PREPARE`.
