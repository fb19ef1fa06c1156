# pg_dump in both directions

[Frameworks](frameworks.md) lists what stopped the dump of an ordinary schema from loading. `pg_dump` of Domicile stopped at its first statement.

## Loading

- **An empty `search_path`** is checked at the gateway, on the parse tree. Putting the path into the statement's descriptor was the earlier plan,
  but the only other value refuses names and never resolves them differently.
- **`check_function_bodies = off`** reaches `CREATE FUNCTION` through `current_setting`, so the memo makes the replay agree. It is read only
  after a body has failed on a missing name. The literals of such a body are logged unchecked, and a call that would make one personal is refused.
- **`OWNER TO`** accepts only superusers. Granting all privileges to another owner was rejected: the next `OWNER TO` would not revoke them.

## Dumping

Other clients must keep seeing `text` for `region` and `personal.text`. So the catalogs have a second form, for a read-only transaction with an
empty `search_path` and `synchronize_seqscans = off`. `pg_dump` always sets those. `application_name` would have been clearer, but `PGAPPNAME`
replaces it, and the dump would then silently lose its personal types.

`pg_dump` creates bare tables, copies the rows, and then adds the keys. That order cannot work here, since the primary key gives rows their home, and personal columns
need a data subject at once. Stock `pg_dump` 15 is steered as follows.

| Need | What it sees |
|---|---|
| `region` and `personal.T` | A negative `atttypmod`, which `format_type` decodes |
| Keys inside `CREATE TABLE` | Primary keys and subject links have `contype` `c`, whose definitions it copies there |
| The rows of parents before those of children | It sorts rows by table name, and `pg_depend` cannot name them. It does follow foreign keys among the configuration tables of an extension, so the linked tables belong to a built-in extension `domicile` |
| An owner link before the table's other keys | Rows in `pg_depend` |
| The [origin of the dump](bugs/bug-f1436-dump-of-postgresql-copies-names-abroad.md) | Further names in `current_schemas`, which become its `search_path` |
| No `CREATE SCHEMA global` | The schema is a member of `plpgsql` |
| The home of a table without a home column | A storage option, `home` |
| Stored SQL that resolves with an empty path | `public.` is inserted at the parse tree's offsets |
| Definitions that keep their meaning | [Offsets in time literals](bugs/bug-f852-dumped-time-literal-shifts.md), and views that [hide later columns](bugs/bug-f849-dumped-view-sees-later-columns.md) |

Loading the rows with the subject links unenforced was rejected, because backups record a row's holder through its parent.

The first version ran the dump's queries as reconnaissance, like all reads of a block, and so never entered the second form.

A reference in a dump would fail only at the restore, when the original may be gone. So the dump itself fails.

## Measurements

These are single runs on a busy machine, with six nodes. During 700 pgbench transactions a second, a dump of 200,000 accounts (19 MB) took 0.6 s, and its restore 3.0 s.
The four sums of the restored tables were equal. The dump of 300 empty tables with sequences and 30 views took 6.9 s.

## Not built

Other major versions of `pg_dump` are untested. Results are not streamed, so a table must fit the memory of one statement.
