# F171: setval(nextval + 100) repeated another region's values

- **Found by:** the `histories` tester.
- **Symptom:** us drew 1000000001 twice after that call in eu.
- **Cause:** Every `setval` restarted every region at its first value after the argument, which for us was its very first.
- **Fix:** A call that moves its own region forward only raises a floor in the global row. Each region skips its values below that. A call that moves back, or to a value off the sequence's increments, still restarts all regions. Within the region's last reservation only one gateway knows the direction, so such a call restarts its own region and no other.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses` and `TestSetvalRepeatsNoValueByItself`.
- **Cost:** One local write for each `setval`, to read the region's counter.
