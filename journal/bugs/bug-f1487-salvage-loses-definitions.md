# F1487: a salvage of intact files exhausts a sequence, drops `NOT NULL`, and omits valid rows

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** One explicit key of 2147483647 exhausted its `serial`. A `NOT NULL` personal column with a row abroad lost the constraint. A row that preceded a `NOT VALID` key on the key prefix was omitted as an orphan.
- **Cause:** The sequence always skipped its column's values. An export counts a foreign reference as NULL, since it cannot know that the other region will be loaded from its own export. Subject links are created before the rows.
- **Fix:** The column's values count only if a counter may be outdated. `CREATE TABLE` has the `NOT NULL` of a personal column, and `load.sql` uses the exemption of a dump. A link that is `NOT VALID` follows the rows.
  If personal columns have no data subject without that link, `schema.sql` gives the table a temporary one and drops it. `DISABLE TRIGGER ALL` is refused for such a link.
  A row that `\copy` cannot read is loaded by an `INSERT`, or from a binary file, if it has NULL there, which `domicile import` refuses.
- **Second fix:** A link still preceded the rows if a table below it had several links, since that table would have two data subjects without it. Now the links of that table follow the rows instead, and `post-data.sql` adds all links with each parent first.
  `\copy` must fit on a line, so a row of over 1 MiB could not load into a table whose name has a line break. psql splits a name of the form `U&"..."` at the quote, so that failed too. `load.sql` now renames the table within the transaction of that `\copy`.
- **Tests:** `TestSalvageKeepsAnIntactCounterBelowAnExplicitKey`, `TestSalvageRoundTrip`, `TestSalvageLoadsPersonalValuesWithoutADataSubject`, `TestSalvageImportsAnErasedRowIntoTheSchemaOfAnotherRegion` and `TestSalvageLoadsTheRowsThatPrecedeALinkThatIsNotValid`.
