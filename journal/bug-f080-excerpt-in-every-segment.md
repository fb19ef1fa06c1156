# F080: every log segment repeated the excerpt

**Found by** the `storage` tester.

**Symptom.** With a region past `region_retention_mib`, an idle `log/` in the healthy regions grew by the whole excerpt, 30 MB, every 10 s.

**Cause.** The excerpt was part of the Raft snapshot, with which every segment starts.

**Fix.** It is now the snapshot's attachment, which only the first segment after a change holds. Later checkpoints name that segment and keep it.
Starting fewer segments was rejected, because the purge deadline depends on their age.

**Tests.** `TestExcerptIsStoredOnceAndSurvivesARestart`, which found 12 copies before, `TestAttachmentIsInOneSegmentUntilItChanges` and `TestSegmentsOfFormatVersion2Open`.

**Cost.** Log format version 3, which earlier releases refuse. Each log with an excerpt retains at most one more segment.
