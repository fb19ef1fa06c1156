# F1883: `prefer-standby` selects the node that is cut off

- **Status:** Open. It came with the fix of F1688, which stays, since the old bug hit the URL of the manual.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** Every new connection of such a pool went to the isolated node, and its `fresh` reads got 55R01.
- **Cause:** That node is the only one that reports itself as a standby.
- **Considered:** Reporting `default_transaction_read_only` instead would serve libpq, but poolers track that setting, and JDBC tells both roles by `transaction_read_only` alone.
- **Test:** The expected failure `F1883`.
