# F980: a proxy's 404 makes a node delete the archive

- **Status:** Fixed.
- **Found by** the review of the code, with a proxy in front of SeaweedFS.
- **Symptom:** While every third request got a plain 404, a node deleted all increments of a chain. `backup list` still showed the whole range.
- **Cause:** The SDK derives the code `NotFound` from the status of any 404, and a response to HEAD has no body. That became `fs.ErrNotExist`, and one such HEAD of the header made `DeleteIfOrphaned` delete the chain.
- **Fix:** Only `NoSuchKey` in the response to a GET, or a complete listing, proves absence. A failed HEAD is followed by a GET, and a plain 404 is retried. A success without the fields of an S3 response is an error, as is one of a DELETE with a body. The writer deletes a chain only if the ledger or the deletion marker says that its backup is removed. `DeleteByID` and `Complete` return the errors that they took for absence.
- **Cost:** `ReadInfo` of an absent object takes two requests. A description takes one instead of two.
- **Test:** `TestBucketBehindAFaultyProxy`, `TestBackupsInABucket/proxy-404`.
