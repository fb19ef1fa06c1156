# F1033: smaller false or missing reports of the status and the console

- **Status:** Open.
- **Found by** the tester of the console.
- **Symptom:** Seven, of which the test shows the first.
  - With two zones down, a cluster of one region does not say that it has lost its quorum.
  - A spare answers `/` and `/status` with 503, and a dead spare leaves the page healthy.
  - With only the link between two regions cut, one calls the other "down, or cut off", and shows its log as current.
  - The limit of 16 statements can drop a slow one that runs rarely.
  - "Max" covers the node's uptime, not the interval in its heading.
  - Selected text freezes the list of problems, but not the badge.
  - A changed region in the address does not change the filter.
- **Cause:** For the first, `describeReachability` reports only that its node reaches no other zone. The others have not been investigated.
- **Possible fix:** In a cluster of one region, add that the region has no quorum unless the other zones still reach each other.
- **Test:** The expected failure `F1033`.
