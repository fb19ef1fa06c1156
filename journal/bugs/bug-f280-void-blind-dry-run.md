# F280: a statement after a large erasure got an error from unerased rows

**Symptom.** Found by the `sweeps` tester, in the second fix of F061. A transaction erased a subject of 280 MB and then read one of its small tables. Depending on what it did with the
result, it got 42501, 55000, or 40001 at every retry, and changed nothing. With a small subject it committed.

**Cause.** A dry run does not see its own blind erasure, so one that also reads such a span is void and is repeated. The gateway checked that only when it built the footprint,
which a failed dry run never reaches.

**Fix.** Every dry run with blind erasures checks its accesses when it ends, with or without an error.

**Test.** `TestStatementsAfterASweptErasureGetNoErrorFromUnerasedRows`.

**Cost.** Such a dry run sorts its accesses once more.
