# F1122: a row that its transaction inserts and deletes is never sent

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** An outbox that deletes each event in the transaction that inserts it sends nothing. A deletion and an insertion of one key are an update, which `publish = 'insert'` omits.
- **Cause:** A transaction's result is one write for each key, and the change log records only that. The deleted row never leaves the transaction's buffer, so the decoder cannot recover it.
- **Fix:** A transaction lists its statements' changes to published tables in memory. If one write for each key would mislead a consumer, its commit also writes that list, in the buckets of the changed rows. Shards append those writes to the change log and do not store them, and backups skip them.
  The slot sends the list, and then what each write adds to it, such as a bounded add. The same rule replaces the reordering of [F850](bug-f850-key-change-stops-a-subscriber.md), and fixes F1320, F1321 and F1392.
- **Considered:** Writing the list for every transaction would double the writes to published tables. Recording only the superseded versions would send them in key order, which can violate a subscriber's unique index.
- **Cost:** Each write to a published table keeps its row until the commit. A transaction that needs the list writes up to twice the bytes, to at most 4,096 more keys of a home and one for each MiB. Beyond 256 MiB it gets 54000, which needs large deletions from a table without a primary key. The slot holds the list in memory.
- **Limits:** Any other transaction still has one change for each row, so an insertion and an update of it are one insertion. A table has no list before a publication has it.
- **Test:** `TestSlotSendsTheChangesOfStatementsInOrder`.
