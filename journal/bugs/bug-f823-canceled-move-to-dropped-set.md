# F823: removing a new node during a cut left the move stuck

- **Status:** Fixed.
- **Found by** the tester of growth, who cut a region between the commit of a move's first step and its arrival.
- **Symptom:** After the heal the region stayed in phase Deleting, and none of its nodes was ready.
- **Cause:** The region added the dropped set again, on empty disks, to cancel the move. The last step waited for that set, which got no bootstrap while the move named it.
- **Fix:** A set that is only the destination of a canceled move gets a bootstrap, since no record belongs to it. [F817](bug-f817-new-set-never-starts.md) covers a move that is not canceled yet.
- **Test:** `TestReplicaSetWithoutACheckpointCancelsTheMoveToItAndThenStarts`.
