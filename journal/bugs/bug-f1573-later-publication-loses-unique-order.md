# F1573: an exchange of unique values stops a subscriber if no publication had the table

- **Status:** Open. `a83b7af` has it too, as part of F850.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** A slot is older than its publication, or the publication is dropped and created again. A transaction in between exchanges unique values, and the subscriber fails with 23505 forever. Outbox rows of that interval are omitted too.
- **Cause:** A transaction lists its changes only for the tables that are published at its commit, while a slot also applies a publication to earlier changes.
- **Considered, not tried:** Listing the changes of all tables while a slot exists would make unpublished tables pay for the list. The reordering that F1122 removed would be a second mechanism for the same order.
- **Test:** The expected failure `exchangeUniqueValuesBeforePublication`.
