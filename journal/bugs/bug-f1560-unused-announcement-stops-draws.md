# F1560: an announcement without a `setval` stops draws for the whole of a later cut

- **Status:** Partly fixed. It was a regression of the fix of F933, and is in no release.
- **Found by** the tester of the fixes to locks and sessions.
- **Symptom:** A request with `setval` in eu timed out, or its retry no longer reached the call. In a cut of eu that started within a minute, sessions elsewhere that had set a later token got 55R01 from the sequence until the heal.
- **Cause:** Only the publication of the reset removed its announcement.
- **Fix:** When a request ends, its gateway withdraws the announcement for each sequence whose reset no record has queued. It does so in the background, after the outcomes of the request's announcements and records are known. A record whose outcome is forgotten counts as committed.
- **Open:** Nothing withdraws the announcement if the gateway dies first. Another gateway cannot tell whether a record may still follow before the expiry.
- **Analysis, without code:** No fix is complete, since a death just before the cut looks like a committed `setval` that is not published yet. A fence in the home, which the record checks, would let another gateway withdraw after a few seconds instead of a minute. It would also fail the records of slow gateways, which would need a new announcement.
- **Cost:** One more global write for such a request.
- **Test:** `TestUnusedAnnouncementStopsNoDrawInALaterCut`. The open part has the case `killGatewayAfterAnnouncement`.
