# A test for where features meet

## Problem

Most losses of `a83b7af` needed two features at once, and each feature's own tests passed. The simulation runs no staged DDL, backup or slot.

## Design

`TestMixedFeaturesKeepTheAcknowledgedHistory` runs three writers and 30 seeded steps on real processes. Each transaction is resent with an idempotency key until it commits,
so the model is exact. Then the live rows, two slots and a restore to a random time must equal it.

## What it took to catch the known bugs

The first version passed 6 of 6 seeds on `a83b7af`, so random mixing alone found nothing.

| Bug | What was missing | Seeds that fail on `a83b7af` |
|---|---|---|
| F845 | The skipped insertions were truncated anyway, so the final rows agreed. A second slot now has only insertions | 10 of 10 |
| F839 | The archive must look up a truncated owner, so the card has to be in an earlier increment than its trip | 6 of 6, without the check for F845 |
| F815 | A node of the other region must pause within a fraction of a second of the backup's start | 1 of 12 odd seeds, without the check for F845 and the truncation of cards |

In that last run, 3 more seeds lost a personal value after the kill of a node, which looks like F1002. These runs used the release, and not this build with one fix reverted.

## Limits

It has two regions, one growth and no `recover`, upgrade or take-over. Its migrations change no value of the model. A seed does not fix the interleaving with the writers.
