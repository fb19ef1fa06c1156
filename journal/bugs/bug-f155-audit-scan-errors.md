# F155: `audit scan` passed and failed falsely

**Found by** the `operations` tester.

**Symptom.** It missed a `global` value that spanned two parts of a checkpoint record, passed a link without a target, and could fail on an intact table.

**Cause.** Parts were searched one by one. A missing target counted as a file that had just been deleted. Bytes that matched a block's running checksum by chance ended the block.

**Fix.** It also searches across the boundaries between parts, in any files, and refuses such a link. If no block follows one, it continues that block.

**Test.** `TestValueAcrossTwoPartsOfARecordIsFound`, `TestLinkWithoutATargetFailsTheScan`, `TestBytesThatMatchTheRunningChecksumDoNotEndABlock`.

**Cost.** None.
