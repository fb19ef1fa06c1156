# F861: a row whose primary key changes before its check escapes its foreign key

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** A statement committed a row without a parent.
- **Cause:** The check accepted a missing parent if the row had left its key, and a change of the primary key queues another check only for a deferrable or validating key.
- **Fix:** From cluster version 5 on, a check whose parent and row are both gone searches the children for those key values. `ALTER CONSTRAINT ... NOT DEFERRABLE` with pending checks gets 55006, as in PostgreSQL.
  Checking every moved row again was rejected: it would read the parent's home for each change of a key, and refuse the orphans that `NOT VALID` allows.
- **Cost:** That rare search scans the child table if the key has no index. It also finds an earlier orphan with the same values, and then gives 23503.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.
