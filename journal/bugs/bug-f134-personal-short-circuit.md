# F134: AND and OR over a personal value ran the operand that they should skip

**Symptom.** Found by the `drivers` tester. `IF v_pin = p_pin AND debit_wallet()` declined a wrong personal PIN, and still committed the debit. Guarded casts
and divisions gave false errors.

**Cause.** AND and OR were part of one personal computation, and every replica evaluates all inputs of a computation before its body.

**Fix.** Before an operand whose inputs may fail or write, the earlier operands form a branch of their own that decides whether to evaluate them. In a `WHERE`
clause with a personal conjunct, volatile conjuncts now run last.

**Tests.** `TestPersonalConnectiveSkipsTheOperandsThatASharedOneSkips` compares results and calls with those on a shared column.

**Cost.** Other regions learn the outcome of that branch, and `domicile.disclosures` lists it. Plain comparisons and null tests add no branch. Programs of
version 2 replay as before.
