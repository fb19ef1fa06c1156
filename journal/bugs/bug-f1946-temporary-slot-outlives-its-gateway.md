# F1946: a temporary slot outlives its connection while its gateway is down

- **Status:** Open.
- **Found by** the tester of clients and connectors.
- **Symptom:** Its consumer gets 42710 when it creates the slot at another gateway. The slot retains changes, and holds back others after a `TRUNCATE`.
- **Cause:** Only the gateway of the connection knows that it has ended, and no other drops the slot.
- **Considered, not tried:** A lease that the gateway renews. It needs a row of its own, since a stream ends with 55006 if another write changes the slot's state.
- **Workaround:** `pg_drop_replication_slot` at any gateway of the region.
- **Test:** The expected failure `F1946`.
