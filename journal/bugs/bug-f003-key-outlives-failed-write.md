# A failed write left its idempotency key set

**Found by.** The `clients`, `histories` and `concurrency` testers.

**Symptom.** A keyed write failed with 55R01, 53000, 53200, 55P03, 25006, an invalid parameter or an invalid first row of `COPY`.
The next write of the connection claimed the key, and the resend got 23505, which means success.

**Cause.** The key was cleared only if the gateway had adopted it, which follows admission, the snapshot and compilation.

**Fix.** `pgwire/idempotency.go` ends the key with every transaction that fails, unless that is known to be a read. It covers
statements that an error skips, a failed block that is not `READ ONLY`, and writes that do not compile, since 42P01 and 42501 can
be transient during a deployment. Clearing on every error would strip the key from a write that follows a failed read. JDBC and
asyncpg resend a statement by themselves after "cached plan must not change result type", so an identical call that follows 0A000
at once gets the key back.

**Test.** `TestIdempotencyKeyScope` in `e2e`.

**Cost.** A write that does not compile now ends the key. So does a `SELECT` that calls a routine and fails before it has a plan.

**Follow-up.** The `protocol` tester saw one key debit twice: asyncpg queries a type that is new to it before its resend, and that
query dropped the saved key. JDBC also resends after 26000, for which no key was saved. Now (`pgwire/resend.go`) both errors save it
for the transaction's first write. It lasts until a write, an error, a change of the key or a simple query other than `DEALLOCATE`.
A connection keeps digests of up to 1,024 deallocated statements, since the arguments alone would give the key to an unrelated
write. 26000 for any other name ends the key. The test is `TestKeyOfAResendAfterDeallocation`.

**Unknown statements.** After 26000 for any other name, or for a batch whose write was still to be parsed, the driver's resend ran
without its key. It cannot be recognized, so the next write now gets 55000 unless the key is set or reset first. Of the errors 0A000,
only that of a changed plan saves the key.

**An identical write took the key.** If the driver did not resend, an identical next write got the key, and the real resend was told
that it had committed. Its messages equal those of a resend, so no rule can serve both. Both now get 55000, and no write ever gets
a key back. That replaces the restoration described above. Both tests cover it.

Two options were rejected without code. Returning the old columns to a keyed write would hide acknowledged DDL from `RETURNING *`.
Marking the claim as inferred would leave a later resend with no definite answer.

**Cost of the refusal.** With JDBC or asyncpg, a keyed auto-commit write whose result type DDL has changed fails once on each
connection, and the application must resend it. On `bd2cc5f` it failed too, since those drivers did not recognize the error.

**New parameter types.** The `constraints` tester saw a key commit twice after DDL changed a routine's parameter from `timestamp` to
`timestamptz`: the resent argument had another text, so the resend passed as an unrelated write. Arguments now count only if their
types are unchanged (`TestIdempotencyKeyScope`). Ignoring them always would refuse the unrelated writes of drivers that never resend.
