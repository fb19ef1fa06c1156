# F933: a session that has read a transaction draws values below its `setval`

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of admitted limits.
- **Symptom:** With the token of a reader in eu, us drew an ID that the load had used.
- **Cause:** A draw read its zone's copy of the other regions' queues of `setval`, however far that was behind the token.
- **First fix:** A draw waited for the other regions' logs up to a foreign token, but for at most 1.5 s, since any token might cover a `setval`. That timeout turned into trust. It remains for version 4.
- **Fix:** Before a homed record queues a `setval`, the global log announces it, with the sequence, the region and the highest time that the record may get. The publication removes the announcement. A token that covers the record has at least the announcement's era, so its session can tell which log it needs. A draw waits for that log up to the token that the client has set, and gets 55R01 if the log is cut off.
- **Rejected:** Refusing every draw with a token from across a cut would stop the inserts of all clients that fail over. A flag in the token would be lost when a client keeps the higher of two tokens. Publishing the call first would expose the values of discarded attempts.
- **Cost:** A request with both `setval` and homed writes makes a second global write, and waits for its era. While such a call is in flight across a cut, sessions on the other side that set a later token cannot draw from that sequence, whichever region the token is from. An announcement whose gateway dies before it is published or withdrawn (F1560) has that effect on a cut that starts within a minute. All other draws no longer wait for a foreign token.
- **Test:** `TestDrawWithTokenOfCutOffRegion`, `TestDrawsFollowASetvalThatIsKnownToHaveCommitted`.
