# F452: a take-over cannot repeat an erasure along a missing subject key

- **Symptom:** After a restore, the earlier cluster declares a subject key and erases an owner. The successor keeps the values of the owned rows.
- **Cause:** A repetition follows the successor's subject keys. The take-over names the table, and the erasure stays pending.
- **Why it is open:** A take-over that declared the key would change the successor's schema, and fail on rows that violate it. An erasure that listed its rows would reach one that the successor has given to another owner.
- **Considered, not built:** Erasing the references that the restored backup has lost since. That has the same flaw, and a rewrite that follows the erasure leaves no binding which says whose erasure it was.
- **Test:** An expected failure in `knownissues`.
