# F1122: a row that its transaction inserts and deletes is never sent

- **Status:** Open. No fix was attempted.
- **Found by** the tester of clients and connectors.
- **Symptom:** An outbox that deletes each event in the transaction that inserts it sends nothing. A deletion and an insertion of one key are an update, which `publish = 'insert'` omits.
- **Cause:** A transaction's result is one write for each key, and the change log records only that. The deleted row never leaves the transaction's buffer, so the decoder cannot recover it.
- **A fix needs:** Intermediate versions in the results that nodes exchange, and in the format and the cursors of the change log, which backups read too.
- **Test:** The expected-failure case F1122.
