# F1487: a salvage of intact files exhausts a sequence, drops `NOT NULL`, and omits valid rows

- **Status:** Fixed, with two narrow limits that the report states.
- **Found by** the tester of the operator's tools.
- **Symptom:** One explicit key of 2147483647 exhausted its `serial`. A `NOT NULL` personal column with a row abroad lost the constraint. A row that preceded a `NOT VALID` key on the key prefix was omitted as an orphan.
- **Cause:** The sequence always skipped its column's values. An export counts a foreign reference as NULL, since it cannot know that the other region will be loaded from its own export. Subject links are created before the rows.
- **Fix:** The column's values count only if a counter may be outdated. `CREATE TABLE` has the `NOT NULL` of a personal column, and `load.sql` uses the exemption of a dump. A link that is `NOT VALID` follows the rows.
  If personal columns have no data subject without that link, `schema.sql` gives the table a temporary one and drops it. `DISABLE TRIGGER ALL` is refused for such a link.
  A row that `\copy` cannot read is loaded by an `INSERT`, or from a binary file, if it has NULL there, which `domicile import` refuses.
- **Limits:** The constraint is still lost if such a row exceeds 1 MiB, and its table's name has a line break. A link still precedes the rows if personal values depend on a table with several subject links, which might otherwise have two data subjects. A row that violates it is listed as an orphan.
- **Tests:** `TestSalvageKeepsAnIntactCounterBelowAnExplicitKey`, `TestSalvageRoundTrip`, `TestSalvageLoadsPersonalValuesWithoutADataSubject`, `TestSalvageImportsAnErasedRowIntoTheSchemaOfAnotherRegion` and `TestSalvageLoadsTheRowsThatPrecedeALinkThatIsNotValid`.

The expected failure `F1487` shows what remains.
