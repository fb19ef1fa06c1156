# F1943: `pg_dump` omits the queued deferred calls

- **Status:** Fixed by a refusal: the loss is no longer silent, but a dump still cannot carry the calls.
- **Found by** the tester of clients and SQL.
- **Symptom:** Clients debited an account and deferred the credit. A dump under that load had about 20 debits without their calls, and neither it nor its load reported that.
- **Cause:** A dump presents only the catalog and the tables. The queues and the idempotency keys are neither.
- **Attempted fix** (commit `1a7e6fce`): The dump's `pg_event_trigger` showed one row for each queued call of every home, because `pg_dump` restores event triggers after all rows, constraints and grants.
  The trigger's tag held `SET LOCAL ROLE`, `SET LOCAL TIME ZONE` and `CALL domicile.defer`, which the loading gateway ran in place of `CREATE EVENT TRIGGER`.
  It ran on two regions, with one call of an ordinary role that an advisory lock kept in its queue:

  | Dump | Result |
  |---|---|
  | Whole, with `--no-owner` | Right: the restored cluster had the call's one row, written in its role |
  | `--table` | Right: it has no call |
  | `--schema-only` | Wrong: it has the call, so its load would make a credit without the debit |
  | `--data-only` | Wrong: it still lacks the call |

  It is not kept, since it would add a wrong answer. `pg_dump` reads the event triggers before any query that tells these dumps apart.
  The attempt also queues each call in the home of the loading gateway instead of its own, and omits failed calls and idempotency keys. PostgreSQL would refuse its triggers.
- **Attempted warning** (commit `cc74c3ad`): The read of `pg_event_trigger` sent a `WARNING` with the numbers of queued and failed calls of the gateway's region.
  `pg_dump` 15.18 printed it only with `--verbose`, and nothing otherwise, so the loss stayed silent. It is not kept.
- **Fix:** A refusal seemed to stop the dumps of the schema or of single tables too, which the server cannot tell apart when they start. But `pg_dump` reads `pg_largeobject_metadata` only for a dump with the rows of all tables.
  That read now gets 55000 if any home has a queued call in the dump's snapshot. `--no-blobs` skips it, so the way to accept the loss is a flag of `pg_dump` itself.
- **Cost:** Under a steady load with deferred calls, every such dump needs that flag. If the cluster has a routine, it also needs every region.
- **Not tried:** Carrying the calls as data, in a configuration table of the extension `domicile` or in large objects. Data loads before constraints, triggers and grants, so the calls would need
  a new stored state, held, and a last statement that releases them in their homes. A backup has them.
- **Test:** `TestDumpOfAllRowsRefusesToLoseAQueuedCall`.
