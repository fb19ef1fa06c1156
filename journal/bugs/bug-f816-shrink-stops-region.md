# F816: removing a node made a region exit as diverged

- **Status:** Fixed.
- **Found by** the tester of growth, with long writes pending at the switch.
- **Symptom:** Just after a replica set was dropped, all nodes of its region exited with "this region has diverged". No write differed.
- **Cause:** A round added up the digests of the sets that existed when it ended. A drained set passes on its sum in the era of the switch, so a sum below an earlier limit still needs that set. A runner that had not learned of an added set made the same mistake.
- **Fix:** A round adds up the initial sets and the owners in the era of its limit, and a missing reply makes the sum unknown. A node gives no sum below its region's last switch, because a set that is added again has the dropped one's IDs and an empty digest.
- **Cost:** For a few seconds after a switch, that region takes part in no comparison. The next one covers the same writes.
- **Test:** `TestSumsAreThoseOfTheOwnersBelowTheLimit`.
