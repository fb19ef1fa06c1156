# F1170: a large object never passes a slow link

- **Status:** Fixed.
- **Found by** the review of the code, as a lead. It was shown only in a unit test.
- **Symptom:** Below about 1.1 MB/s, each attempt to write or read an increment of 32 MiB failed, so an archive with a backlog could not catch up.
- **Cause:** The client's timeout of 30 s covered a whole request with its body.
- **Fix:** The timeout restarts whenever the request or the response transfers bytes.
- **Test:** `TestRequestTimesOutOnlyWithoutProgress`, on a simulated clock.
