# F080: every log segment repeated the excerpt

**Found by** the `storage` tester.

**Symptom.** With a region past `region_retention_mib`, an idle `log/` in the healthy regions grew by the whole excerpt, 30 MB, every 10 s.

**Cause.** The excerpt was part of the Raft snapshot, with which every segment starts.

**Fix.** It is now the snapshot's attachment, which only the first segment after a change holds. Later checkpoints name that segment and keep it.
That alone still left a copy every 25 s, because the excerpt grew batch by batch as the bound moved through it. So a log now truncates an excerpt whole.
Starting fewer segments was rejected, because the purge deadline depends on their age.

**Tests.** `TestExcerptIsStoredOnceAndSurvivesARestart`, `TestAttachmentIsInOneSegmentUntilItChanges` and `TestSegmentsOfFormatVersion2Open`.

**Cost.** Log format version 3, which earlier releases refuse. Each log with an excerpt retains at most one more segment.
