# F1571: ordered changes make transactions on unrelated tables wait for other regions

- **Status:** Fixed. It was a regression of [F1122](bug-f1122-outbox-row-is-never-sent.md), and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** Contended cross-border transactions numbered their outbox events with a counter row. Local transactions that needed the order in another table then took a round trip, and got 55P03 in a cut.
- **Cause:** The key of a list of ordered changes moves with the bucket of the changed row. The gateway took it for a counter, and declared a written span in the relation that all tables of the home share.
- **Fix:** No tail, window, widening, reservation or covering span includes that relation. A replay accepts an undeclared key of it if the record may write in the same home and bucket, whose owner therefore executes it. A speculation with such a write offers no write set.
- **Considered:** Omitting only the spans would make each guess stale whose counter has moved.
- **Cost:** A replay with an undeclared key computes the buckets of its footprint once.
- **Test:** `TestOrderedChangesGetNoSpan`, `TestUndeclaredOrderedChangeNeedsAWriteInItsBucket` and `TestSpeculationNeverOmitsAnOrderedChange`.
