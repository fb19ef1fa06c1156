# F171: setval(nextval + 100) repeated another region's values

- **Found by:** the `histories` tester.
- **Symptom:** us drew 1000000001 twice after that call in eu.
- **Cause:** Every `setval` restarted every region at its first value after the argument, which for us was its very first.
- **First fix:** A region repeats values only if a `setval` rewinds the caller's region: its value precedes one that this region has drawn, or the last restart. Any other call only moves a floor in the global row, below which each region skips its values. Within the region's last reservation only one gateway knows what was drawn, so such a call restarts its own region and no other.
- **Earlier fixes:** The `sequences` tester showed that three of their rules broke this one. They are deleted: a value below the floor restarted all regions, so did a value off the increments, and the floor could only rise. The draws after a discarded attempt's own `setval` no longer restart other regions either.
- **Regression:** A call right after a draw was judged by that draw, so a backward one was lost if the draw came from an old reservation. A request that may call `setval` now discards a reservation that another gateway has overtaken. Ignoring the draw instead would make `setval(nextval + 100)` a rewind there.
- **Second regression:** Once the floor could fall, `setval(nextval + 10)` undid another session's concurrent `setval(100000)`, as the `retries` tester found. A call that skips a draw of its own request now lowers only a floor that this request has published. Otherwise it is ordered before the higher call, and changes nothing. Comparing generations would miss a call between the draw and the plan.
- **Left by that fix:** If the draw and the `setval` are separate requests, the region may have drawn past the value by then. That call cannot be told from a deliberate rewind. Its effect on other regions cannot wait for their counters, since a cut-off region must keep drawing. The `retries` tester showed the same with a `SAVEPOINT` between the two in one query string, since `MayCallSetval` sees only the calls before it.
- **Final rule:** No call rewinds another region, unless its value is not past the last restart. A skipped value is harmless, and a repeated one is not. That also removed the count of drawn values from the counters. The caller's own region is still rewound, as in PostgreSQL after another session's draws, or with `CACHE` after a draw from an old reservation.
- **A hole that a model found:** Random calls and draws in three regions, compared with a model, showed repeats within seconds. A region's restart relied on the shared floor, so another region's lower `setval` before its next draw sent it back to its first value. Each region now keeps the floor of its own last call. The same test then passed 4,876 operations.
- **A lead that is no bug:** A draw just after another region's `setval` was lower in 11 of 68 rounds without the session token, and in none of 68 with it. No read includes what another region has just acknowledged.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses` and `TestSetvalRepeatsNoValueByItself`.
- **Cost:** One local write for each `setval`, to read the region's counter, and one more for a draw before it, which may skip up to 4,096 values. A deliberate rewind of all regions to a later value than the last restart needs `ALTER SEQUENCE ... RESTART`.
