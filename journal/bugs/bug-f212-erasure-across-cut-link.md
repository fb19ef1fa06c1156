# F212: once a backup existed, one cut link failed every erasure across it

- **Found by** the `ledgers` tester.
- **Symptom:** With only eu and us cut from each other, an erasure of an eu subject at us got 40003, and the status of a us transaction got 55R01 at eu. Other writes committed through br.
- **Cause:** The five message kinds of those requests were missing from `canDetour`, and the backup agent and the read client sent past the router.
- **Fix:** They take the detour. The other kinds between regions need none: Raft and the era schedule need only a majority or any region, and digests and the operator's status only report.
- **Not covered:** A copy of rows between regions still needs a direct link.
- **Test:** `TestErasuresAndStatusRequestsTakeTheDetourAroundACutLink`.
- **Cost:** None measured.
