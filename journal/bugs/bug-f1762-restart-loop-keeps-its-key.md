# F1762: a node in a restart loop keeps its key, and so its erased values

- **Status:** Open.
- **Found by** the review of the limits that the documents admit. It was shown in the package's simulation.
- **Symptom:** A process gets its key and fails before its first checkpoint, again and again. Its erasures get no `purged_at`, and `pending_nodes` names it.
- **Cause:** Each start renews the lease of the key, so the holders see no absence.
- **Possible fix:** The holders could withhold the key from a node that has not purged for 3/5 of the deadline. They cannot tell it from a node that is still catching up, which would lose its progress each time, or from three replicas
  that fail for one reason, which would all wait for their keys after the repair. No attempt was made.
- **Workaround:** Stop the node for three minutes.
- **Test:** the expected failure `F1762`.
