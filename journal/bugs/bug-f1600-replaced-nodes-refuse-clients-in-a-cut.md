# F1600: nodes with replaced disks refused clients after each restart in a cut

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** In a cluster that `74db538` had created and `a83b7af` had served, a cut-off region of replaced nodes gave 57P03 after a restart. No release has this.
- **Cause:** The fix of F1481 kept the peers' answer only in memory.
- **Fix:** The node stores it as its origin, and so also answers for the next replacement.
- **Test:** `TestMarkOfAVersion4ClusterOutlastsARestart`, which covers the storage. Only the tester's script, which failed before, covers the whole path.
