# F1800: a value that grew after its measurement was stored in any number of rows

- **Status:** Fixed from cluster version 5.
- **Found by** the review of the documents: [F069](bug-f069-personal-write-unbounded.md) admitted it.
- **Symptom:** One `UPDATE` copied a rider's picture to 8,000 trips, while another session replaced that picture by one of 500 kB. The nodes passed twice their `memory_mib`.
- **Cause:** The gateway measures the values of its dry run. The replay copies whatever reference the row has at the position, and does not know its size.
- **Fix:** The record lists the values that its dry run stores in over two rows, each with twice that count. Any other value may be stored in four rows. A replay that exceeds a count has left its footprint, so the gateway measures again.
- **Rejected:** A digest of all measured references would abort every bulk update of a table whose personal values change. A size class in the reference would publish sizes.
- **Cost:** One byte in a record that is not a write set, and up to 21 for each listed value. A write that copies a value to five rows is retried whenever that value changes meanwhile ([F1903](bug-f1903-holder-limit-starves-remote-update.md)).
- **Remains:** [F1803](bug-f1803-kept-values-grow-before-position.md).
- **Test:** `TestCopiedValueThatChangesBeforeThePositionIsMeasured`, `TestReplayStoresOnlyMeasuredValuesInManyRows`.
