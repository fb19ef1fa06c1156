# F281: a large erasure got 53200 after contention on another subject

**Symptom.** Found by the `sweeps` tester, in the second fix of F061. Erasures of a small subject raced with inserts. The same statement on that gateway then got 53200 for an idle subject
of 280 MB, in five of five tries.

**Cause.** With a movement hint or after a stale guess, an attempt declares the accesses of all earlier ones. The blind attempt thus also declared its spans as inputs, which excluded them.

**Fix.** The first blind attempt discards the earlier accesses. A blind attempt also runs no lookahead, which would declare those spans again.

**Test.** `TestBlindAttemptOmitsTheSpansOfEarlierAttempts`.

**Cost.** A large erasure whose keys move may need more attempts.
