# Access control and TLS

## Problem

Privileges must be checked in replay, or a REVOKE that is sequenced between a dry run and its record would
be ignored, and I1 would not hold for it. Replay runs 18 times, so the check has to be nearly free.

## Where to check

Timings are from `go test ./internal/sql -bench 'Authorize|Replay/complete'`, three runs on a heavily loaded
32-core machine. Replaying `complete_trip` took 7.9 to 11.8 µs in the same runs.

| Option | Cost for `complete_trip` | Verdict |
|---|---|---|
| Check every requirement on every execution | 930 to 1,100 ns, one allocation | Over 10% of the statement |
| Put the role in the key of the plan cache | Not built | One plan for each role, and a membership change would have to outdate every plan |
| Collect requirements when compiling; remember the last four `*Role` that met them | 15 to 20 ns for a superuser, 27 ns for a member, 60 to 100 ns for an unregistered user | Chosen |

Every catalog has its own `Role` values, so pointer equality means "same role, same catalog version" and no
invalidation is needed. The price is that a routine needs the privileges of all its branches, which PostgreSQL
checks only when it reaches them.

Grants were first going to live in the role, keyed by table ID. TRUNCATE gives a table a new ID, so they live
in the table.

The personal privileges are predefined roles, not table privileges: `domicile.resolve` and `domicile.erase`
name their table at run time, and `GRANT ALL` should not include them.

## Unknown users

A cluster without authentication admitted any name as a superuser. Keeping "an unknown role is a superuser"
would promote the sessions of a dropped role. So the gateway marks the principal as unregistered at login, and
an unmarked unknown role is refused.

A first version gave a transaction the role that it began with. `BEGIN; SELECT ...; SET ROLE low; DELETE ...`
would have kept the higher one. A call now carries its principal if it differs from the previous call's.

## TLS between nodes

`crypto/tls` makes one system call for each 16 KiB record. The dialer encrypts into a buffer and writes once
for each 256 KiB. The preamble stays in clear so that the link proxy can route; the certificate then has to
match it. The proxy carried bytes one way only, and needed a return path for the handshake.

One pair of 8 s runs (2 regions, 300 transactions a second, load average near 70) gave 8,909 µs of server CPU
a transaction with TLS and 8,488 without. Idle work dominates at that rate, and one pair is within the noise:
the cost at full load has not been measured.

## Leaks in public sections

- The type of a numeric literal is public. Comparisons with an integer, and sums and products stored in a
  `personal.int8`, are now compiled with `numeric`, where that gives the same result. The first version
  widened only `bigint` sums, and the property test found that `3 + 3` then differed from a sum of large literals.
- Hiding the type everywhere would need the gateway and the replicas to run different compilations with
  equal computation sites. `i / 2` and `i / 2.0` have different result types, so I did not attempt it.
- A routine that names a missing table has not passed the personal type check, yet its arguments were logged.
  Such a call is now refused if it writes. Refusing the later DDL that makes a parameter personal would not
  help: the literal is already in every region.
