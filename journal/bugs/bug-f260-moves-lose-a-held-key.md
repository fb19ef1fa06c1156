# F260: moving every foreign holder lost the key of a region's last zone

- **Found by** the `absences` tester, in the fix of F102.
- **Symptom:** eu-a and eu-b had lost their disks, and eu-c was down. After `member replace` in each zone of us, eu-c could not start.
- **Cause:** A moved virtual node starts empty, and only the owner deposited keys.
- **Fix:** A foreign holder without a record copies that of any other holder.
- **Test:** `TestKeyOfTheLastZoneOutlastsTheReplacementOfEveryForeignHolder`.
