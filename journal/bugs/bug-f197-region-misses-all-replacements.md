# F197: a region that missed the replacement of all other nodes never reconnects

- **Found by** the `membership` tester.
- **Symptom:** After six replacements during its cut, br stayed isolated, also after a restart with the new cluster file.
- **Cause:** Placements crossed borders only on peer connections, which need a known incarnation.
- **Fix:** Each node exchanges placements with a random foreign one every 5 s. An unknown foreign node is accepted for that, with a certificate of its region.
- **Test:** `membership.TestUnknownForeignNodeMayIntroduceItself`.
- **Cost:** One short connection for each node every 5 s.
