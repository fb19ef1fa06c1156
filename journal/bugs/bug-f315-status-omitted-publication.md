# F315: `committed` acknowledged a migration at the position of its rows

- **Found by:** the `timelines` tester.
- **Symptom:** A migration got 40003, and br was cut off before its publication. `domicile.transaction_status` then said `committed`. The session's token omitted the DDL, so br returned truncated rows. If the migration made a column personal, br took the next value as shared, sent it abroad at the heal, and read NULL.
- **Cause:** The status recognized a migration by the stage of the current era. After the publication there is none, so it raised the token to the rows only, and checked the classification in the staged era.
- **Fix:** The ID says that its record is staged (`IsStaged`). `findEffectivePosition` looks for the end of the stage from the record's own era, or from the oldest retained one. The token, the classification check and the release of advisory locks all use that position.
- **Test:** `TestStatusAfterThePublicationOfAMigration`.
- **Cost:** Two more flags in an ID. During an upgrade, a gateway of an earlier release answers 22023 to an ID that has one. The ID of a migration that an earlier release issued has neither, and is `committed` with its rows, as in that release.

## The same mistake elsewhere

These were found by reading the code, and were not reproduced on a cluster.

| Path | Fault | Fix |
|---|---|---|
| The 40003 of a migration's lost results | The ID had no homes, so it was `committed` before the publication | It has `IsStaged` too |
| The status of plain DDL at a lagging gateway | The classification check passed if the DDL's era had not arrived yet | It follows the wait for that era |
| DDL that repeats an unacknowledged change, changes nothing and gets 40003 | Its era had no DDL, so its status was not checked | The ID has `MayReclassify` if the ordinary reply would have waited. That replaces the test for an ID without a serial. `TestUnknownOutcomeOfDDLKeepsItsClassificationCheck` |
| 23505 for a migration's key | A publication between the duplicate's execution and the check stayed out of the token. The classification was not checked once the claim's era had been dropped | Both use the claim's era, or the oldest retained one |

Deferred calls needed no change: they run in an era after the publication, and acknowledge nothing to a client.
