# A later link hid the reuse of a key

- **Found by** the `tombstones` tester.
- **Symptom:** after a reuse, the table's key got a foreign key. An erasure then destroyed the former holder's backed-up values.
- **Cause:** only tables without a link were searched for tombstones.
- **Fix:** an erasure also searches the subject's tables that got their link after their creation.
- **Test:** `TestReuseOfAKeyOutlivesALaterLinkOfItsTable`.
- **Cost:** a key that was deleted before the link needs an answer while its parent has it.
