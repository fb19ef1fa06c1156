# F059: a read returned an erased value that another subject also held

**Symptom.** Found by the `leads` tester. One `UPDATE` gave two riders one reference. After the erasure of one, an older snapshot that read both returned the
value for both.

**Cause.** A statement indexed its values by reference alone, so the other rider's row resolved it.

**Fix.** A reference that any row of the statement holds without its value does not resolve. A forwarded statement that meets such a row returns to its gateway.
Rows that a transaction rewrites are sampled for erasures too.

**Tests.** The first two cases of `TestNoResultOfAnOlderTransactionDependsOnAnErasedValue`.

**Cost.** One pass over the references of each row that is read with its values.
