# F473: `recover --accept-fork` emptied a table whose copy it had lost

- **Found** by a tester, in the fix of [F472](bug-f472-published-change-without-its-work.md).
- **Symptom:** The global log kept `ADD PRIMARY KEY`, and the log of eu lost the copied rows. After the recovery the table was empty, although its rows had committed long before the printed end.
- **Cause:** The plan listed the change as one that the operator can undo. Its publication drops the source of the copy.
- **Fix:** The plan refuses such a change if it copies or drops a table, or drops or rewrites a column. It also refuses one whose staging no executor has reached.
- **Test:** `TestRecoverRefusesASchemaChangeWhoseCopiedRowsAreLost`.
