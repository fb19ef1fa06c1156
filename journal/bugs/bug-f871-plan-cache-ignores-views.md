# F871: the plan cache does not count the views in a plan

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** Short queries on one view of 27 KB took a node of 512 MiB past 1 GiB.
- **Cause:** The cache and the session counted the texts of the statement and its routines, but not those of its views.
- **Fix:** Both count each expansion. From cluster version 5, F969's limit of 8 MiB covers a statement together with its routines and triggers.
- **Cost:** A statement that expands over 1 MiB of views is not cached, like a text of that length. A replay still reserves memory for a compilation by the statement's own text.
- **Test:** `TestViewsCountAsPartOfAPlan`.
