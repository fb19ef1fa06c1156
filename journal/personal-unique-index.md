# Unique indexes on personal columns

## Problem

`UNIQUE (home, phone)` must hold, but replicas abroad replay the insertion without the value, and
even a keyed hash of it is personal data.

## Choice

The gateway of the home searches one of 65,536 buckets in a personal computation. The replay only
checks that the bucket's version is the one that the gateway saw. The layout is described in
`internal/sql/table/personalindex.go`. The table row holds its bucket number, so deletion, setting
NULL and erasure need no value.

## Options that were rejected

Both were rejected by reasoning, and then confirmed by applying them as mutations. Neither was timed.

- **A counter as the bucket's version.** This was the first plan. Outcomes are kept across the attempts
  of a transaction, keyed by their inputs. "Version 5 plus my own deletion" and "version 5 plus another
  transaction's deletion" are both 6, so a retry reuses "no duplicate" and commits a duplicate. The version
  is now a hash of the previous version and the change. With a version that ignores the change,
  `TestBucketVersionDistinguishesHistoriesOfEqualLength` fails.
- **Leaving the secret out of the computations' inputs.** The loser of a race to create the secret then
  commits a bucket number computed with a key that was never stored, and `TestPersonalIndexRaces` fails.
  Reading the secret in every footprint would fix that, but would involve its shard in every insertion.
  So one computation discloses whether the secret exists. Only if it does not is the secret read
  through the footprint, and its reference becomes an input. That stays correct when a retry reuses the
  outcome "does not exist" after another transaction has created it.

## Costs

- An insertion adds four entries to the public memo, and scans 1/65,536 of the home's entries at the gateway.
- Only a gateway of a home can backfill its values, and one gateway drives a whole build. So the index cannot be
  built once several homes have values.
- Other regions learn that two rows share a bucket.
