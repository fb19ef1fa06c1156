# F088: scans over a transaction's own deletions cost no steps

**Symptom.** Found by the `leads` tester. A `DELETE` of 16,000 rows of a self-referencing table without an index ran for 40 s on every node, in a slot for
medium transactions.

**Cause.** Each scan first listed all of the transaction's writes in its span, and then skipped the deletions, both without a charge.

**Fix.** Scans merge the writes lazily, and pass each deletion to the table's reader, which charges one step for four. The same holds for the rows that a
statement's snapshot hides.

**Tests.** `TestScanIsChargedForTheDeletionsOfItsTransaction`.

**Cost.** Such a `DELETE` of over about 9,000 rows gets 54000 until the column has an index. So does a loop that takes over about 12,000 rows from the head of a
queue, one by one. Programs of version 2 keep their step counts.
