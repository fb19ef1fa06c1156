# F262: the last replica of some buckets forgot its key

- **Found by** the `absences` tester. `TestTransactionInDoubtDoesNotStopTheScrub` had shown it first, and the lead had wrongly turned encryption off there.
- **Symptom:** With two nodes in each zone, eu-b-2 and eu-c-2 down and us cut off, eu stopped after 150 s. `bd2cc5f` kept serving.
- **Cause:** Only a holder could renew the lease of eu-a-2, which reached none.
- **Fix:** A node also keeps an unexpired lease while it follows its home's log.
- **Test:** that test, with encryption again.
- **Cost:** A restart of that node still waits for a holder.
