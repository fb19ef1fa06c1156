# F102: a dead node keeps erased values in plain text (open)

- **Found by** the `known` tester.
- **Symptom:** Three purge deadlines after an erasure, the value was in `personal/` of a node that had been killed before it.
- **Cause:** No file is encrypted, so there is no key that the other nodes could destroy.
- **Fix:** Not implemented. [key-custody.md](key-custody.md) has the protocol, which `models/key_custody` checks.
- **Test:** the expected failure `F102` in `knownissues`.
