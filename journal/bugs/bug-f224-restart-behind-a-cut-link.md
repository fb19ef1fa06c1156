# F224: a node that restarted behind a cut link stayed down

- **Found by** the `keys` tester, in the fix of F102 before its merge.
- **Symptom:** With one link between two zones cut, a restart of either end left it without its log.
- **Cause:** Key messages took no detour, so the fence of the start was never lifted, and it also dropped the detours of other messages.
- **Fix:** They take the detour too.
- **Test:** `TestNodeRestartsWhileItsLinkToOneZoneIsCut`.
