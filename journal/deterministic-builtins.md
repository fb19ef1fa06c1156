# Built-in functions that give the same bits on every replica

## Problem

Every replica evaluates every expression, so a result that depends on the processor or the operating system
makes replicas diverge. Results must also equal PostgreSQL 15's.

| Source of variation | Options | Choice |
|---|---|---|
| Time zone rules | Import `time/tzdata`; embed the archive | Embed `zoneinfo.zip` (408 KB). The first plan was `time/tzdata`, but `time.LoadLocation` uses it only as a fallback after the system's database, which was release 2025b on the development machine against Go's 2025c. The archive also gives case-insensitive names. |
| `exp`, `ln`, `power` on floats | Package `math`; `math/big` | `math/big` at 128 bits, rounded once. `math.Exp` has per-architecture assembly. `1.5::float8 ^ 1.5` costs 25 us, against 7 ns for a bigint addition. The C library is not always correctly rounded, so the comparison with PostgreSQL allows one unit in the last place for these three. |
| Fused multiply-add | | An explicit `float64(...)` around each product that feeds a sum. |
| NaN payloads, out-of-range float to integer | | `NewFloat` has one NaN; conversions check the range first. |

`numeric` uses only `apd.BigInt`, not `apd.Decimal`: apd limits exponents to 100,000 while PostgreSQL allows 131,072
integer digits, and PostgreSQL rounds to a scale where apd rounds to a precision.

## Value representation

A `Value` is four words: a string, an int64, an int32 and a kind. It knows enough to print, compare and encode
itself, so only the binary wire format needs the static type. A numeric whose coefficient fits an int64 needs no
allocation. A jsonb is its normalized text, so reading and returning one is free and each operator parses it; a
binary tree format would reverse that trade and was not built.

`BenchmarkOperator`, one run on a shared 32-core machine: bigint comparison 3.6 ns, bigint addition 6.8 ns, text
equality 12 ns, numeric addition 114 ns (all without allocation), numeric division 923 ns.

## What the comparison with PostgreSQL found

`TestAgainstPostgreSQL` applies every operator to every pair of types, and every overload to random and boundary values.

- Overload resolution depends on types that Domicile lacks: `NULL -> 'a'` is ambiguous only because `json` exists.
  Such overloads are declared with a placeholder kind.
- The first date parser accepted any POSIX zone, so the typing error `'12:00 x9'` parsed as a time nine hours west of
  UTC. The test for damaged date and interval input therefore allows a rejection but never a different value.
- PostgreSQL's `right(text, -2147483648)` returns the whole text because the negation wraps. Domicile does the same.

The text of nested records doubles its quotes at each level, so 40 nested `ROW(...)` would print a terabyte.
`Value.Size` includes that expansion, which lets the 64 MiB limit refuse the record when it is built.

## Trigonometry and templates

| Option for `sin`, `acos`, `log10` | Verdict |
|---|---|
| Package `math` | Its last bits depend on the processor, because the compiler fuses its products on arm64 |
| `math/big`, as for `ln` | Not built: at about 25 us a call, a distance with five calls would take over 10 s for 100,000 drivers |
| **Double-double Taylor series over `math.FMA`** | 0.55, 1.65 and 0.84 us (a single run on a busy machine). Correctly rounded in all of 2,100 checks against 400 bits, and a digest of 140,000 results is equal with `GOAMD64=v3` |

The first comparison with PostgreSQL failed for `log10(3.8857848352)` by two units in the last place, so the comparison allows the C library two.
Reusing the accumulator of `avg` for `corr` and `regr_*` gave other last bits: PostgreSQL divides there, but multiplies by a reciprocal here.
PostgreSQL 15's `age` of an infinite timestamp is about 292,000 years, an artifact of its representation. Domicile refuses it.

An ordered-set aggregate compiles to a scalar function of `array_agg`, so grouping and personal values need no new rule. The price is
the array's limit of 64 MiB for each group.

Single runs through `psql` on a busy machine, over `generate_series`. All results equal PostgreSQL's.

| Query | 1,000 rows | 300,000 rows | PostgreSQL 15, 300,000 rows |
|---|---|---|---|
| A haversine with four trigonometric calls | 8 ms | 1,605 ms | 133 ms |
| `to_char` of a number | 6 ms | 895 ms | 305 ms |
| `to_date` | 8 ms | 1,137 ms | 156 ms |
| `percentile_cont` | 4 ms | 462 ms | 113 ms |
| `corr` | 2 ms | 40 ms | 97 ms |

Each call parses its template again. `domicile.export_subject` took 9 ms for 11 rows, and 266 ms for 50,001.
