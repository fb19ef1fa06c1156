# F734: `domicile recover` reported a divergence between regions of different sizes

- **Found by** recovering a region that had grown to two nodes a zone, beside a region with one.
- **Symptom:** The recovery succeeded, but the command ended with "in home global, regions eu and us have made different writes", and advised a restore.
- **Cause:** It added up each home's digests over a zone. Every node has all rows of home `global`, so that sum was proportional to the size of the zone.
- **Fix:** For `global`, all nodes of a region count as replicas of each other.
- **Test:** `TestGlobalDigestsAgreeBetweenRegionsOfDifferentSizes`.
