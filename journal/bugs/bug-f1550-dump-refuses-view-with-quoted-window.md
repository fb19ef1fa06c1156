# F1550: a dump failed for a view with a quoted window name, once its table had gained a column

- **Status:** Fixed.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** Every dump got 0A000. No release has this.
- **Cause:** The deparser writes the names of windows and arguments without quotes, and `bpchar` as another type.
- **Fix:** A further candidate quotes those names. If no candidate parses back to the tree, the stored text is used if it has the same plan.
- **Test:** `TestExportedViewsIgnoreLaterColumns`.
