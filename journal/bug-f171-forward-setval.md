# F171: setval(nextval + 100) repeated another region's values

- **Found by:** the `histories` tester.
- **Symptom:** us drew 1000000001 twice after that call in eu.
- **Cause:** Every `setval` restarted every region at its first value after the argument, which for us was its very first.
- **Fix:** A call that moves its own region forward keeps the generation and only raises a floor in the global row. Each region skips its values below that. A call that moves back, into values that a gateway has reserved (unless it directly follows its own draw), or to a value off the sequence's increments, still restarts all regions.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** One local write for each `setval`, to read the region's counter.
