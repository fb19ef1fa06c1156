# F819: a region that copied a home during a switch kept outdated rows

- **Status:** Fixed.
- **Found by** the tester of growth, with a cut past retention that had delayed a move.
- **Symptom:** All gateways of the copying region returned old balances for the moved rows, without an error.
- **Cause:** `HasFinishedThrough` ignored the rows and the digest that a new owner still awaited. Only backups added that test.
- **Fix:** `HasFinishedThrough` is false from the era of a switch on, until the node's handoff of that home has ended. That also covers a restarted new owner, and the digest of a drained set. An export below the switch fails
  if the old owner has started to delete its rows before the checkpoint is opened.
- **Cost:** A copy waits for the handoff, and repeats its round if that takes over 10 s.
- **Test:** `TestNodesExportAHomeAfterASwitchOnlyOnceTheHandoffHasEnded`.
