# Personal computations and the personal type check

## Problem

A replica must replay `WHERE name = $1` without either value, and a literal that meets a personal value must
never reach the public log, however indirectly it gets there.

## Naming a computation

The memo maps (site, inputs) to an outcome.

- Numbering the sites of a statement needs an identity for each statement, routine and default, and the same
  numbering in every compilation.
- Hashing the computation's operators and types needs neither. Constants are inputs, so the hash covers no value,
  and two equal computations may share an outcome because they are the same function. This is the choice.

## Finding the personal parameters

Marking only the direct operands of a personal operator misses `INSERT ... SELECT s FROM (VALUES ('Alice')) v (s)`.
So each register records the expressions that flow into it, and marking follows them through subqueries, set
operations, aggregates and routine arguments. Marking changes the types of nodes that are already bound, so the
statement is bound again until no parameter changes. The last pass starts from the final types, as a replica's does.

Marking stops at AND, OR, NOT, null tests and CASE conditions. Otherwise the key in `id = $1 AND name = $2` would
be personal, and the lookup a scan.

## What other regions learn

The personal conjuncts of one filter form one branch, so they disclose one bit, and they run after the shared
conjuncts. In inner joins they wait for the last join unless they are a lookup or join key: a row of another home
that a join rejects must not fail the statement with 42501.

Outcomes from abandoned attempts and from probes of untaken branches are left out of the memo. A probe could
otherwise publish a `domicile.disclose` that the transaction never executed.

## Comparisons with shared data

**Wrong guess.** That a branch discloses one bit. The memo holds the shared inputs of each branch, so a join with a table
of zip codes published the zip code, and a table of digits a phone number, for a role without `domicile_disclose`.

| Option | Why not, or why |
|---|---|
| Require the privilege for a condition with a shared operand | Misses a shared value that first passes through a personal variable, argument or column |
| Require it for any statement that both mixes and branches | Refuses `SET age = age + total WHERE phone = $1`, and misses two statements |
| Mark each reference that derives from shared data, at run time | Chosen. It follows copies for free, and is a function of the memo, so replicas check it at the record's position |

The view has no run to observe, so it uses the second option and may list too much. The refusal is raised after the statement.
Nullness, a SQLSTATE and a unique violation are outcomes too: `nullif(a, b) IS NULL` has no branch on a personal value.

## Repeated values

`VALUES ('4111...', right('4111...', 4))` logged the number, since each literal is classified alone. Sharing one parameter
between equal literals in the parser would miss bound parameters, other spellings and other statements, and would make `id = 42` personal
beside `age = 42`. So the gateway compares the bound values just before it sequences a transaction, declares the
repetitions personal, and repeats the dry run. The type check then decides what is refused.

- An interactive transaction has already returned results, whose digests hold references or the value itself. It keeps a second, private digest over plain values, and
  renews the public one if that matches.
- A fixed minimum length cannot tell coincidences: 100,000 rows with IDs and zip codes always have one. The test weighs a value's entropy against the number of pairs.
- The comparison costs 4 us and 11 allocations for `request_trip`, at the gateway only (`BenchmarkConcealRepeatedValues`, shared machine). A transaction without personal values skips it.

## Integers and decimals

`age / 2` and `age / 2.0` had different programs. Running the client's types at the gateway and other types on replicas fails because
casts change which computations exist. Typing numbers at run time would touch every numeric function. Instead both are declared
numeric, and one hidden personal argument says which operations are on integers. Two compilations are compared call by call, and a number
keeps its type where they would differ otherwise, as in `power`, which returns a float for integers.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The personal path

| Stage | What happens to a personal value |
|---|---|
| Compilation | The type check (`sql/plan/personal.go`) marks each expression, literal and parameter that meets one |
| Repetition | A shared argument that repeats a personal value of its transaction becomes personal (`sql/repeated_value.go`) before sequencing, or the transaction is refused |
| Gateway | The value is replaced by a reference (`base/txn/reference.go`), made of a transaction ID and a slot number |
| Computation | Only the home's gateway evaluates it, during reconnaissance. The record lists the inputs and the public outcome: a new reference, a branch or a SQLSTATE. Replay looks that up (`sql/eval/oracle.go`), and aborts the attempt if the inputs differ |
| Comparison | The record lists shared inputs in plain form. So in a write, a comparison with shared data is a disclosure, and needs `domicile_disclose` |
| Log | The value is in the record's personal section, which goes to separate files and is not mirrored. For a copy from abroad, the home's node that receives the record adds the value |
| Network | The transport (`net/transport/transport.go`) neither sends nor accepts a personal part across regions |
| Storage | The personal store (`storage/personal/store.go`) has files of its own, with one slot for the values of each row |
| Unique index | The home compares keyed hashes (`sql/table/personalindex.go`). Other regions see 16 bits of each |
| Erasure | One transaction in the home's log nulls the references (`sql/table/erase.go`) in the rows that belong to the subject, by key prefix or by a declared foreign key, and drops every version of the values. A read of a value first waits for the erasures below the home's read index |

An import test (`server/node/imports_test.go`) keeps the packages that handle other regions' logs from
depending on `personal`, and an end-to-end test (`test/e2e/residency_test.go`) searches foreign disks and
captured traffic for the values.

### Tests of residency

| Test | Checks |
|---|---|
| leak_test.go (`test/e2e/leak_test.go`) | Sends a canary down each path by which a value could leave: literals, repeated values, comparisons with shared data, errors, `RAISE`, `EXPLAIN`, `COPY`, interactive transactions, unique indexes, forwarding, repair, metrics, profiles, debug logs and a crash dump. It searches links, foreign disks and logs, and must find a planted disclosure |
| noninterference_test.go (`sql/noninterference_test.go`) | Runs 2,000 generated statements and routines on two databases with different personal values. Each is refused, declares a branch or a disclosure, or gives identical programs, footprints and rows. Further scripts repeat a personal literal in shared positions, or branch without `domicile_disclose` |
| tls_test.go (`net/transport/tls_test.go`) | A certificate with another region, name or authority is refused in both directions |

### Personal values

| Action | At a gateway of the row's home | At another gateway |
|---|---|---|
| Select a personal column | The value | For `personal.text`, `ref:<home>:<opaque>`; for other types, 42501 |
| `IS NULL`, set to NULL, copy within one subject | Allowed | Allowed, except a copy across a declared key |
| Write the column's own current reference, as an ORM does when it saves a whole row | Keeps the value | Keeps the value |
| Write any other `ref:<home>:<opaque>` to a personal column | 42501 | 42501 |
| `domicile.ref(column)` | The reference, as text | The same |
| `domicile.export_subject('riders', 'eu', 42)` | The subject's rows, as `jsonb` | 42501 |
| `CALL domicile.erase('riders', 'eu', 42)` | Sets all personal columns of the subject to NULL | The same |

These fail with 42501:

- a personal value assigned to a shared column, variable or parameter, or used in `RAISE` or an `ASSERT` message;
- a personal value passed to a set-returning function or a catalog function. `unnest` accepts a personal array that
  is a parameter or a literal;
- a personal value in the recursive term of a `WITH` query, unless that column is personal in the first term too;
- a value of one data subject stored under another;
- in a transaction that writes, a personal integer without a cast where a decimal would select another function or type, as in `power(age, 2)`. Write `2::bigint`;

A routine with a statement that does not compile has not passed this check. Until it compiles, a
transaction that writes cannot pass it a shared argument. A literal that was logged as shared stays public if a
later definition makes its parameter personal. Using personal values needs privileges.

```sql
CREATE PROCEDURE rename_rider(p_id bigint, p_name personal.text) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE riders SET name = p_name WHERE home = 'eu' AND id = p_id;
END $$;
CALL rename_rider(42, 'Ada');   -- 'Ada' stays in eu
```

An array that holds a personal value is one personal value.
Sorting, grouping, partitioning or aggregating on personal values works only in a transaction that does not write.
An error in a personal expression keeps its SQLSTATE and quotes no value. A 0A000 still names the unsupported feature.

The view `domicile.disclosures (routine, discloses, branches)` lists each routine that may disclose a personal value
or has a condition on one (`ON CONFLICT` and functions that may return NULL included), itself or in a routine that it calls. `discloses` means that it calls `domicile.disclose`,
or that it both combines personal with shared values and tests a personal one. The view does
not follow deferred calls, whose routines are listed on their own.

Other regions can learn the following from a transaction that writes:

| Visible | Note |
|---|---|
| The outcome of each condition on a personal value | This includes each comparison of `IN (subquery)`. |
| 16 bits of a keyed hash of each value in a personal unique index | The key stays in the home. |
| Whether the written rows hold over 64 MiB of personal values | Only the gateway that runs the transaction learns it. |
| The minus sign in `-5::int` or `-(5::float8)` | It is an operator there. `-5` and `'-5'::int` reveal nothing. Nor does `-5::T` for `bigint`, `numeric` and the float types, except as a result column without an alias, or in a query that groups by an expression with a literal. |

### Comparisons with shared data

Other regions would learn a personal value from the shared one that it matches. So in a transaction that writes,
such a comparison is a disclosure, and needs `domicile_disclose` (42501). That holds for a read before the write too.

| Comparison | Example |
|---|---|
| A join, subquery, index lookup or condition that has a shared column or function as an operand | `z.zip = r.zip`, `expires < now()` |
| A function that returns NULL for some shared operands, or one that fails | `nullif(r.zip, z.zip)`, `r.profile -> z.key` |
| `ON CONFLICT` or a unique violation on a personal value that derives from shared data | |

Shared data counts after a copy into a personal variable, argument or column of the same transaction. The privilege is checked
when the comparison runs. A comparison with a literal, a parameter or another personal value is only a branch.

### Repeated values

If a literal or parameter equals a value that is personal anywhere in its transaction, it becomes personal too.
That includes the personal values that a `BEGIN` block has returned. So `'x' IS NULL OR name = 'x'` logs neither literal.
If the value would be stored in a shared column, passed to a shared parameter or kept in the text of DDL, the transaction gets 42501 when it commits.
To store a part of it, write `domicile.disclose(right('4111222233334444', 4))`, or send `'4444'`.

An idempotency key, a result of `current_setting` or the key of an advisory lock that repeats such a value gets 42501 before it is logged. A lock is logged when it is
taken, so that covers only the statements that the gateway has received by then. Otherwise all regions store a SHA-256 hash of its key, which does not hide a key that can be guessed.

Type, case, punctuation and padding zeros are ignored. So are combining marks, except the vowel signs of Indic scripts, Thai, Lao, Tibetan, Myanmar and Khmer.
A value as long as a phone number or an e-mail address is also found as whole words in a longer
text, whose JSON, HTML and URL escapes are decoded.

A coincidence is never refused, and stays shared where the statement needs it so:

- a value with fewer than five digits or letters, or a round number such as 250000. A syllable or an ideograph counts as two letters, except inside a longer word;
- a single word of up to 15 letters that is a whole argument or array element, if the personal value is that word too, and the gateway has [evidence of a coincidence](bugs/bug-f939-repeated-word-leaves-its-home.md).
  This excludes scripts that join a full name without spaces, such as Chinese, Japanese, Korean and Thai;
- a match whose chance exceeds 1 in 1,000, given the number of values of its length in the transaction. In a load of 100,000 rows, about 8 digits
  are protected within one statement or `COPY` row, and 13 between them. For eight timestamps or more, their range gives that chance.
  Numbers of eight digits or more are also protected if far more of them match than chance explains, and at least three.
