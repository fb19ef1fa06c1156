# Frameworks

Each project in `internal/test/frameworks` runs on PostgreSQL too, which shows that its assertions are right.
To find a failure that a tool hides, log the driver's errors, or run the project on PostgreSQL with `log_statement = all`.

| Framework | Project | Next failure, or what is untested |
|---|---|---|
| Django 6.0 | Passes | `contrib.postgres` (GIN, ranges, search); `manage.py test` needs `CREATE DATABASE` |
| Drizzle 0.45 | Passes | GIN indexes, generated columns, policies |
| GORM 1.31 | Passes | None known |
| Knex 3.3 | Passes | Materialized views |
| Rails 6.1 | Passes | `db:create`; `structure.sql` needs `pg_dump`. Rails 7 and 8 are untested, since Debian has 6.1 |
| Sequelize 6.37 | Passed with `findCreateFind`, and [later](#sequelizes-findorcreate) with `findOrCreate` | `findOrCreate` creates, calls and drops a `pg_temp` function whose body holds the row's values. That text would reach every region, so it has to run as a statement with parameters |
| SQLAlchemy 2.1, Alembic 1.18 | Passes | Ranges, `timetz` |
| TypeORM 1.1 | Passes | None known |
| Prisma, Hibernate, Flyway, Liquibase, Entity Framework | None | Untested |

Except for `findOrCreate`, the next failures are inferred from the list of refused features. Only `django_residency` has a `region` and personal
columns. Its `bulk_create` needs `get_placeholder`, since a cast to `personal.text[]` is refused. `internal/sql/testdata/personal_objects.txt`
has the canaries of the features.

A new kind of definition must also be added to `server/salvage/schema.go` and, if it has columns, to `Catalog.ListInputs`.

## Decisions

- **A partial index has an entry for every row.** Only its uniqueness follows the predicate. The planner then needs no proof
  that a query implies the predicate. The cost is space.
- **No personal column in an index expression or predicate.** Every region maintains the entries, and only the home has the values.
- **A view is compiled as a subquery, with the reader's privileges.** The rules for personal values then need no case for views.
  Its text is stored, so renaming what it uses is refused.
- **A type change writes a new field** and leaves the old one, so a staged change can be discarded.
- **Deferred foreign keys are checked with the transaction's last call,** inside the logged program, so every replica agrees.
- **Erasure follows foreign keys,** so a key that names a data subject is never deferred, disabled or rewritten by an action.
- **A cursor `WITH HOLD` cannot read personal values.** After its transaction nothing would check its rows against erasures.
- **`IntervalStyle` is a suffix of the time zone's name,** which a program already logs for its casts to text.
- **A stored routine takes precedence over a built-in function of a later program version,** so an upgrade changes no call.
- **New syntax is not refused in programs before version 4.** No release logs DDL that fails, or a statement that does not compile
  (`classifyFailure` in the gateway). Only what such a program could reach keeps its old result: names in stored routines, errors at run time, and the catalogs.

## `pg_dump`: not built at first

A plain dump from PostgreSQL 15 was loaded with `psql`. It had four tables, serial and identity columns, an enum, a view, a function, and partial and expression indexes.
The tables, rows, keys, sequences and view loaded. These statements failed:

| Statement | What it needs |
|---|---|
| `set_config('search_path', '', false)`, at which `pg_dump` of Domicile also stops | Accepting it without an effect would resolve names that PostgreSQL refuses. The path would have to be part of a statement's descriptor |
| `SET check_function_bodies = false`, and a function with a literal that precedes its table | Every region stores the body, and only compiling it shows that the literal is not personal. The definition would have to wait outside the global log |
| `SET xmloption = content` | A setting with one value |
| `ALTER ... OWNER TO`; `ALTER TABLE` that names a sequence | Owners. `pg_dump --no-owner` omits these |

[pg_dump](pg-dump.md) and [row triggers](triggers.md) were built later.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Foreign keys

| Subject | Behavior |
|---|---|
| `ON DELETE`, `ON UPDATE` | `NO ACTION`, `RESTRICT`, `CASCADE` and `SET NULL`. `SET DEFAULT` is refused. If the key includes the row's home column, name the others: `ON DELETE SET NULL (rider_id)` |
| `DEFERRABLE` | With `SET CONSTRAINTS` and `ALTER CONSTRAINT`. Other constraints cannot be deferred. A transaction that is sent whole reports a violation for its last statement, not for `COMMIT`. Altering a table with a pending violation gets 23503, not 55006 |
| `ALTER TABLE ... DISABLE TRIGGER ALL` | Suspends the table's checks and actions until `ENABLE TRIGGER ALL`, which validates nothing |
| A key that names the data subject of personal columns | Erasure follows it, so `SET NULL`, `ON UPDATE CASCADE`, `DEFERRABLE` and `DISABLE TRIGGER` are refused. So is an action that would change a key on which personal values depend |

## Sequelize's `findOrCreate`

It creates a function in `pg_temp` that has the row's values as literals and catches a unique violation, calls it, and drops it. Temporary
functions would not have helped: a replay needs the body, so every region would store those values. The protocol layer instead recognizes
the query, and runs one `INSERT` whose literals are lifted as usual and whose violation the engine catches. A later Sequelize that changes
the text gets 0A000 again.
