# F937: a subscription with default options gets no row

- **Status:** Fixed from cluster version 5 on, except for a publication with a slice.
- **Found by** the tester of the admitted limits.
- **Symptom:** `CREATE SUBSCRIPTION` succeeded, and its table synchronization then failed each second.
- **Cause:** That needs `SNAPSHOT 'use'`, which got 0A000.
- **Fix:** After that option, `COPY` has the slot's view, which it reconstructs from the current rows and the change log. The subscriber compares the LSNs of two slots, and a new slot lacks the lead that large transactions have given older ones.
  So it numbers one second of changes before it takes its snapshot. The command fails, and the subscriber repeats it, while another slot has an initial copy or defers `world`.
- **Cost:** A second for each table. No slot defers `world` while such a slot exists. The copy reads the changes since its start again for each range of rows.
- **Limits:** A slice has LSNs of its own, and the subscriber names its publications only after the copy, which therefore has all slices. It then gets 0A000. The LSNs would also differ if about 250 transactions of over 16,384 rows committed in one second.
- **Test:** `TestSubscriptionWithDefaultOptionsCopiesExistingRows` and `TestSynchronizationCopiesWhatItsSlotWouldHaveSent`.
