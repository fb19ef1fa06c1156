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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Declaring the subject

The declaration is a constraint name, so any migration tool can write it, and PostgreSQL accepts it.

```sql
CREATE TABLE cards (
    home region, id bigint, rider_id bigint, added_by bigint, token personal.text,
    PRIMARY KEY (home, id),
    CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders,
    CONSTRAINT cards_added_by_not_data_subject FOREIGN KEY (home, added_by) REFERENCES riders
);
```

`ALTER TABLE cards RENAME CONSTRAINT cards_home_rider_id_fkey TO cards_data_subject` declares an existing key.
Erasures that ran before a declaration are not repeated.

Erasing a rider then clears the rider's cards, and the rows that belong to those, in one transaction. The
`domicile.erase` of the PostgreSQL shim follows only key prefixes.

A key that is declared as the subject must meet these conditions (42P16):

- The table's primary key starts with its columns, or has one column besides the home.

In the last case an erasure finds the rows through an index. Unless one starts with the key's column, after the
home, the declaration creates `<table>_data_subject_idx`.

### Ambiguous keys

A table's subject is settled if its keys lead to a declared key, or through key prefixes to a table with
personal columns. In any other table, each further foreign key might name the subject. That matters if the
table, or one that belongs to it, has personal columns. A key to the table itself, or to one that belongs to it, is
never ambiguous.

| The undeclared key leads to | Result |
|---|---|
| A table whose erasure reaches personal columns, such as `riders` | The statement that causes this gets 42P16 |
| Any other table, such as `cities` | Accepted. Erasing a row of that table gets 55000 |

End the key's name with `_not_data_subject` if it does not name the subject. An ambiguous table that an
earlier release created keeps working, but an erasure that might miss it gets 55000 until its key is declared.
If the key had its name before names were declarations, rename it to the same name.

A statement that takes personal columns away from their subject gets 2BP01, whether it drops a foreign key, a
column, a table in between or the last suitable index. Add the replacement first, or rename the key to
`..._not_data_subject`.

### Writes

A value never moves to another subject, and a subject's own key cannot change (0A000), because backups know it by that key.
These rules apply to a declared key outside the primary key:

| Write | Result |
|---|---|
| Changing `rider_id`, also from or to NULL | 42501, unless each personal column of the row is NULL or gets a new value, and the rows that belong to it hold no value |
| Copying a value between the rider and a card, or changing the `id` of a card that has one | Allowed at every gateway. The copy has a new reference. Once the cluster has had a backup or a restore, changing the `id` gets 0A000 |
| Deleting a card, or changing its `id` or `rider_id` | Its earlier values are dropped at once. An older snapshot that reads them gets 40001 |
| Storing, later in that transaction, a value from that card or its rows | 42501, unless the row still holds that very value |
