# F062: a table of over 64 columns made an erasure fail with 42501

**Symptom.** Found by the `privacy` tester. The declared key's column and a personal column were both at ordinal 63 or above. An erasure, or an update of
another late column, got 42501.

**Cause.** Those ordinals share one bit of a `columnSet`, and the writer took the false positive for a change of owner.

**Fix.** `hasChangedColumn` confirms a positive by comparing the old and new fields.

**Tests.** `TestColumnsPastOrdinal63DoNotLookLikeAChangeOfOwner`.

**Cost.** None. Programs of version 2 keep the error.
