# F1276: clients that connect before the automatic finalization still get F938 and F905

- **Status:** Fixed.
- **Found by** the tester of the fixes to upgrades.
- **Symptom:** An application that reconnected at once stored rows under the rules of version 4.
- **Cause:** Only `/readyz` waited for the finalization, and only for 15 s.
- **Fix:** A gateway gives 57P03, and runs no deferred call, until its region has entered an era of version 5.
- **Cost:** A region that is cut off during that one upgrade serves no client until the heal.
- **Test:** `TestUpgradeFromVersion3ServesNoClientAtVersion4`.
