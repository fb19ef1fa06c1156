# F1993: an initial copy of only insertions sends a row under two keys

- **Status:** Open.
- **Found by** the author of the fixes of the change feed, from a tester's lead.
- **Symptom:** With `publish = 'insert'` and `copy_data`, an update of 400 keys during the copy left the consumer with 168 rows too many. With `update` or `delete` too, its rows are equal.
- **Cause:** The copy has no snapshot, and reads each range of keys at a current position. It meets a row again that has moved from a copied key to a later one, and the publication excludes the deletion of the first.
- **Considered, not tried:** Sending that deletion breaks the promise of `publish`. Omitting the second key needs the set of all such keys in the slot's state, which is one row that is rewritten every second, and has no bound for them. The change log that has them is deleted once the consumer confirms it.
- **Workaround:** Copy from the slot's exported snapshot, or with a subscription's `copy_data`.
- **Test:** The expected failure `F1993`.
