# F600: a session token missed a deletion by a bucket's earlier owner

- **Affected:** Only builds with the unfinished bucket map.
- **Cause:** A read of an absent row must raise the token to the row's deletion, and the new owner knows only the newest deletion that it has inherited. It ignored one in the era of the read.
  An old owner that keeps some buckets reports deletions above the switch, which then stand for the earlier ones.
- **Fix:** The result covers the inherited deletion, up to the position of the read.
- **Test:** `TestReadOfAnAbsentRowCoversInheritedDeletionsUpToItsPosition`.
