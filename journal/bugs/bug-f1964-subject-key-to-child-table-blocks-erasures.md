# F1964: a later subject key to a table with a longer key blocks erasures

- **Status:** Fixed from cluster version 5, if that table is under a subject's key prefix. Otherwise it is F942.
- **Found by** the tester of the operator's tools.
- **Symptom:** Receipts got a subject key to trips during a continuous backup. The owner of each archived receipt was unknown, so every erasure of a rider stayed pending.
- **Cause:** The rewrite looked for a trip at the rider's key prefix, which is no row's whole key, and took its absence for a placeholder.
- **Fix:** The row of the prefix's subject proves such an owner.
- **Test:** The history `nested` of `TestErasureReachesTheChangesThatPrecedeASubjectKey`.
