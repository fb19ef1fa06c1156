# F1688: a client with a list of hosts never got past a node that was cut off from its region

- **Status:** Fixed for URLs with `target_session_attrs=read-write`, which the manual now has.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** The node accepted each login, also with that attribute, and answered 55R01 until the heal.
- **Cause:** Nothing in the login told the client that the node's home was unreachable.
- **Fix:** Such a session reports `in_hot_standby = on`, and shows `transaction_read_only = on` outside a block, until the node reaches its home again.
- **Rejected:** Refusing the login would help a URL without the attribute too. But the node cannot tell its own isolation from the loss of the other two zones, where it alone serves `stale` reads and outcomes.
- **Cost:** With the attribute, no connection succeeds while two zones are down.
- **Test:** `TestClientWithAListOfHostsSkipsAnIsolatedGateway`, with pgx. JDBC was not tested. The expected failure `F1688` shows a URL without the attribute.
