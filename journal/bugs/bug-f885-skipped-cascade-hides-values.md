# F885: a trigger that skips a cascaded delete hides personal values from the erasure

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** The charges of a deleted card kept their values after the rider's erasure, and belonged to the next card with that ID.
- **Cause:** An erasure reaches those rows only through the card. The deletion relied on the foreign key, which a trigger, or a function that inserts the ID again, could defeat.
- **Fix:** From cluster version 5 on, a key on the path to an owner link is checked again after its action, and acts as `RESTRICT` if the owned row itself is deleted. Both give 23503. Keys that map a key prefix to its subject need no such rule, since the erasure finds their orphans.
- **Cost:** PostgreSQL accepts both statements, and leaves orphans.
- **Test:** `sql/testdata/version4/trigger_subjects.txt`, with both versions.
