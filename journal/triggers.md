# Row triggers

Ordinary schemas use row triggers for timestamps, counters and audit rows, so their dumps did not load.

## Design

- **A function is compiled once for each trigger.** PostgreSQL types `NEW` at run time. Here the gateway must know in advance what a statement
  writes and which values are personal, so `NEW` and `OLD` are `%ROWTYPE` variables of the trigger's table, and the function is linked
  into the statement like a call. Reconnaissance, replay, privileges and the personal type check then needed no change.
- **The table's writer fires them,** not the plan, since foreign key actions write there. `AFTER` triggers share the queue of foreign key
  work, which gives PostgreSQL's order. The rows of a `COPY` are separate statements, so theirs wait for the last row.
- **`RETURN` selects a variable and builds no record.** A record with one personal field is one personal value, which a gateway abroad
  could not compute. So a trigger that sets `updated_at` works on a row with personal columns in every region.
- **An erasure fires no trigger.** A trigger could veto it or copy the old values.

`CREATE FUNCTION` has no table, so it cannot check the literals of a trigger function. `CREATE TRIGGER` does, and so do a later
`CREATE OR REPLACE FUNCTION` and `ALTER TABLE`. No literal can become a personal value, but a refused function's text stays in the global log.

Statement-level triggers are refused: a `COPY` and a foreign key action are not statements to the planner.

## What the comparison with PostgreSQL found

`internal/test/difftest/testdata/triggers.sql` found that `pg_trigger_depth` counts a foreign key action. A manual comparison found that the tag
of `COPY` counted skipped rows, since it was queued before they ran. The last row's result now produces it.

## Cost

These are single runs on a busy machine, with six nodes. The table had a `BEFORE` trigger, and an `AFTER` trigger that updated one of ten counters and inserted an audit row.

| | Without triggers | With them |
|---|---|---|
| Single inserts a second, 16 clients | 1,296 | 1,079, with no failure and exact counters |
| `COPY` of 100,000 rows | 1.4 s | 3.4 s |

A table without triggers pays one nil check for each row.
