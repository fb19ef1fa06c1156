# F263: the marker of a discarded personal log could stay

- **Found by** the `absences` tester, in the code.
- **Symptom:** If the log had no valid segment at the discard, the next start would have discarded the new sections too.
- **Cause:** The number of the last discarded segment, then 0, also stood for the absence of a marker.
- **Fix:** A separate flag.
- **Test:** `TestDiscardOfALogWithoutAValidSegmentSparesLaterSections`.
