# F124: a rollback got 0A000 after a row with a declared subject key was deleted

**Symptom.** Found by the `privacy` tester, with `ROLLBACK TO` and with `EXCEPTION` handlers.

**Cause.** A detachment calls `Store.Erase`, and the undo log refused to revert any such call.

**Fix.** It refuses only after `domicile.erase`. `Store.Erase` drops only the values of superseded versions, and the rollback writes the row again with its
values. `ROLLBACK TO` also forgets the detachment. A handler does not, since a variable may hold a value from the time when the row had another subject.

**Tests.** `TestDetachmentCanBeRolledBack`.

**Cost.** An older snapshot takes the row's values from its newest version, and gets 40001 if they have changed since.
