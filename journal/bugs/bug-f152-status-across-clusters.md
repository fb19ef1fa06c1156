# F152: a restored cluster said `aborted` for transactions that it held

**Found by** the `operations` tester.

**Symptom.** `domicile.transaction_status` gave `aborted` for IDs of the old cluster whose rows had been restored.

**Cause.** A missing outcome counted as an abort for 24 hours back, also before the cluster's first start.

**Fix.** The outcomes start at the first batch of the region's log. An earlier ID gets 55000, like one that is too old.

**Test.** `TestTransactionFromBeforeTheFirstStartIsNotReportedAsAborted`. `TestTransactionStatusMatchesTheRowsUnderFaults` built an ID from before its
cluster's start and expected `aborted`. It now waits until the cluster is older than that ID.

**Cost.** None.
