# F1683: a cut at the end of a synchronization leaves its table unreplicated

- **Status:** Fixed. It came with F937.
- **Found by** the tester of clients and connectors.
- **Symptom:** `DROP_REPLICATION_SLOT` returned an error and took effect. The subscriber then asked for that slot forever.
- **Cause:** The drop is a global write, whose outcome a cut hides.
- **Fix:** A write in the home first turns the slot into an abandoned temporary one, and decides the result. The gateway deletes its registration at once, or after the heal.
- **Cost:** One more write in the home for each synchronized table.
- **Test:** `TestDropOfASyncSlotSucceedsInACut`.
