# F1686: an update of a primary key is filtered as a deletion and an insertion

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** With `publish = 'insert, update'` only the insertion was sent, so the subscriber had the row twice or stopped with 23505.
- **Cause:** The change log has two keys, and nothing says that one update wrote both.
- **Fix:** Such a transaction writes its ordered changes, which mark both halves. A publication sends them if it has `update`.
- **Cost:** An update of a published key writes up to twice the bytes.
- **Test:** `TestPublicationsSelectKeyUpdatesAsUpdates`.
