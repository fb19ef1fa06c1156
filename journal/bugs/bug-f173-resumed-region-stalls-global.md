# F173: resuming a paused region stalled the others' global writes

- **Found by** the `histories` tester.
- **Symptom:** After br had been paused for 20 s, global writes in eu and us got 40003 for about 30 s.
- **Cause:** The replies to the probes that had waited in br's sockets replaced all samples. One era was scheduled `maxEraLead` ahead, and every later one followed it.
- **Fix:** That of [F161](bug-f161-slow-region-global-writes.md). The lead has its own samples, which a late reply does not displace.
- **Test:** `TestUnusableRegionDelaysNoEra/paused`.
- **Cost:** None.
