# F942: a subject key that is declared during a continuous backup blocks erasures

- **Status:** Open. One fix was undone.
- **Found by** the tester of admitted limits.
- **Symptom:** After one row of the table was archived, the declaration succeeded. Every erasure in the subject table then got 40003 and stayed pending, even for a subject without such rows. A restore returned the values that reads showed as NULL.
- **Cause:** `markUnboundOwners` waits until the table is encrypted again, which never happens to archived changes. Only deleting the backup ends the wait.
- **Rejected:** Refusing the declaration. DDL is replayed from the log, so it cannot read whether a chain has values of the table, and would refuse migrations that work.
- **Tried and undone** (`a9e7b1ce`, `fc4c57e0`): Each node read the chain up to the declaration, and built an index from each owner to its earlier changes. An erasure destroyed their secrets through the subjects of their own rows.
  That acknowledged erasures whose values a restore returned (F1590), and destroyed the values of other persons (F1592). The random histories found neither, because they supplied the index themselves and never ran its builder.
- **No index covers every history:**
  - One secret covers all values of a change. If the row then passes to another owner with only some of them, destroying it loses the first owner's values, and keeping it leaks the second's.
  - An owner's table may have recorded no holders before the declaration, so no answer can name one of them.
  - After the end of a chain, the cluster may give a row another owner, and no file records that.
- **Left to try:** An index that acknowledges only the owners for whom it can rule out these cases, with random histories that run the builder on real chains. Or encrypting the changes again, with a secret for each value.
- **Tests:** The expected failure `F942`. `TestErasureAwaitsTheChangesThatPrecedeASubjectKey` has the histories that broke the index.
