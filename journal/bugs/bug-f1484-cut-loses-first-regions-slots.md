# F1484: a long cut of the first region loses its slots

- **Status:** Fixed unless a publication has a table with a home column. It was a regression of the fix of F935, at cluster version 5 only.
- **Found by** the tester of the operator's tools.
- **Symptom:** The region copied the rows of `world` after a cut past the retention, and a slot without any such row became lost.
- **Cause:** Every slot of the first region read `world`, whose change log then has a gap.
- **Fix:** They read it only in the eras in which some publication may have its rows.
- **Limits:** That includes publications that the slot does not use, since the slots of a home must assign the same LSNs. A slot that publishes such a table has really missed changes, or cannot know.
- **Test:** `TestSlotReadsWorldOnlyWhileAPublicationMayHaveItsRows`. The expected failure `F1484` shows what remains.
