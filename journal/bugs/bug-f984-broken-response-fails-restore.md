# F984: a connection that closes during a response fails a restore

- **Status:** Fixed.
- **Found by** the review of the code, with a proxy in front of SeaweedFS.
- **Symptom:** "unexpected EOF", after which the operator had to empty all nodes.
- **Cause:** The SDK's retries end when the headers have arrived.
- **Fix:** The HTTP client receives the whole body within an attempt, so the SDK repeats the request. That covers listings too.
- **Cost:** One more copy of each response.
- **Test:** The cases `once-truncated` of `TestBucketBehindAFaultyProxy`.
