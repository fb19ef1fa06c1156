# Arguments of a routine that did not compile reached every region

**Found by.** The `privacy` tester.

**Symptom.** A procedure stored its `text` parameter in a personal column, in a statement with an ambiguous column, a type
mismatch or an unknown type. The call failed, and its argument was on the disks of another region. So was a literal for a personal
`OUT` parameter.

**Cause.** Only three SQLSTATEs marked a routine as unchecked, although nearly all are deferred. The refusal tested the writes of
the statement, not of its transaction. `OUT` arguments were never bound, so they stayed shared.

**Fix.** Every deferred error marks the routine. A transaction with such a call is refused before it is sequenced. The parameters
and literals in a personal `OUT` argument are personal. Programs before version 3 compile as before.

**Test.** `unchecked_argument_test.go` in `sql`.

**Cost.** A routine with a broken statement cannot get shared arguments in a transaction that writes, even if the call would not
reach that statement.
