# Declared data subjects, and references written as values

## Problem

`cards (home, id, rider_id, token personal.text)` was its own subject, so erasing the rider reported
`purged_at` and left the token. ORMs create exactly this shape. They also save whole rows, and so wrote
`ref:eu:...` over the value that it stood for.

## The declaration

| Option | Outcome |
|---|---|
| `COMMENT ON CONSTRAINT` | Not built. It follows `CREATE TABLE`, so an ambiguous table could not be refused when it is created |
| A storage parameter | Not built. PostgreSQL refuses unknown ones |
| A name that ends with `_subject` | Not built. `grades_subject` would declare by accident |
| A name that ends with `_data_subject` or `_not_data_subject` | Chosen. `RENAME CONSTRAINT` covers existing tables |

Refusing every undeclared key would refuse `riders.city_id`. So DDL refuses only keys that lead to personal
data, and the erasure itself refuses the rest. The first version took any key prefix as settling the subject.
That still guessed for `complaints (home, city_id, id, rider_id)`, so a prefix now counts only if it leads to
a table with personal columns.

## Rows in other buckets

The shards, the checkpoints and the gateway's samples assume that values are copied only within one partition
value. That still holds. An *owner link* is allowed only on a table with one key column, so each partition
value has one owner, and an erasure is the old per-partition erasure repeated for each row that an index finds.
A copy across the link gets a new reference at the home's gateway.

A deleted or reassigned card is no longer in that index, but a snapshot could read its old version after the
erasure. A table of former rows would grow without bound. The delete drops the old versions itself instead.
The cost is 40001 for a snapshot that reads a card deleted since.

## References

A personal computation for each stored value would add a memo entry to every insert. The gateway instead sets
one bit in the slot of a value that spells a reference, when it binds or computes it. Only such a value costs
a computation, which compares it with the column's current reference. That needs no stored value, so it works
abroad, and a concurrent overwrite changes the computation's inputs and makes the replay stale.

## Copies from abroad

A foreign gateway has no value to put in the record, so a copy across the link got 42501 there. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Send values between the nodes of the home | The outbox, its checkpoints and the purge would all have to handle them |
| Stage the value in the target's bucket first | A second transaction, and a row that erasures must find |
| Forward the transaction to the home | A lost reply would leave no ID for 40003, and the gateway's own values cannot go there |
| **The node that receives the fragment adds the values** | Chosen. It reads the footprint, and drops the fragment if a source is gone, which the gateway retries like a late one |
