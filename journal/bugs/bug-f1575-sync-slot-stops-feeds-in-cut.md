# F1575: an unfinished table synchronization stops every feed of the first region during a cut

- **Status:** Open. It came with F935 and F937.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** The first region has a slot that was created with `USE_SNAPSHOT`, and some publication has a table with a home column. While that region is cut off, none of its slots sends anything.
- **Cause:** No slot defers `world` while such a slot exists. A subscriber compares the LSNs of its two slots, and a deferral renumbers the transactions, which could lose or repeat rows.
- **Considered, not tried:** Only the subscription's main slot must wait, but no command says which one that is.
- **Test:** The expected failure `cutOffFirstRegionBesideSyncSlot`.
