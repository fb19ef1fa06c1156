# F933: a session that has read a transaction draws values below its `setval`

- **Status:** Fixed while the log of the `setval` is less than 1.5 s behind in the region of the draw.
- **Found by** the tester of admitted limits.
- **Symptom:** With the token of a reader in eu, us drew an ID that the load had used.
- **Cause:** A draw read its zone's copy of the other regions' queues of `setval`, however far that was behind the token.
- **Fix:** After a client has raised its token to a position that another region assigned, a draw first waits for the other regions' logs up to that token. A position of the gateway's own region needs no wait, so tokens that a pool passes around within a region cost nothing.
- **Cost:** Such a draw waits up to one way from the farthest region, and up to 1.5 s at the start of a cut.
- **What remains:** A cut-off region cannot know of the call, so the only other answer is to refuse every draw with a recent token for the whole cut. A session that also holds a later position of the draw's region is not covered either, which needs a log that lags by more than a round trip.
- **Test:** `TestDrawsFollowASetvalThatIsKnownToHaveCommitted`. The expected failure `F933` shows what remains.
