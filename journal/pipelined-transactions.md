# Deferring statements in the protocol layer

## Problem

A one-shot transaction is retried inside the gateway, and an interactive one can fail with 40001. The
protocol delivers statements one at a time, and a server cannot tell at an `Execute` whether a `Sync`
comes next.

## Options

1. Run each `Execute` at once in an implicit interactive transaction, as PostgreSQL does. Even a single
   statement could then get 40001.
2. Queue the calls, and start an interactive transaction only when a result is needed before the commit.

Option 2 is built. `BEGIN` only changes the status, so a block that arrives whole, `COMMIT` included, is
also one-shot. A row limit does not force execution either; only a second `Execute` of that portal does.

The cost is that messages after a queued call are handled before its outcome is known. Their responses
are buffered with the offsets at which the calls' responses belong, and a failure truncates the buffer.
`Parse` and `Close` have side effects that PostgreSQL would have skipped, so they are undone too.
Without that, a driver that prepares the statement again gets 42P05.

## Checks

The expected responses in `internal/frontend/pgwire/testdata/postgres_compatible.txt` also pass on PostgreSQL 15
(`TestScriptsOnPostgreSQL`). `BenchmarkPreparedQuery` measured 1.0 microseconds, 8 allocations and one
write for Bind, Describe, Execute and Sync, without the gateway and the kernel, on a shared EPYC VM.
