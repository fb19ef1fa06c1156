# A concurrent export, and a wider restore

## Problem

A backup of format 4 took two to three times as long as one of `74db538` on an idle disk, and more on a busy one. [Its profile](large-nodes.md) had one goroutine that scanned,
read values, encrypted and wrote in turn, and 4,096 shards of the key store to rewrite.

## Changes

- Both scans read their next page on another goroutine, and the second collects the next rows while the previous ones are written.
- Up to eight encrypters, and at most half of `GOMAXPROCS`, each take a share of those rows and write their own segments. They start and end under the one lock
  that the purge takes, so no value stays in memory longer than before.
- Adjacent rows share a read of their values' file, buffers are allocated at their size, and segments are synced concurrently.
- A restore has 16 batches of homed rows in flight instead of 4.

## Measurements

One region of three nodes had 12 cores of a shared machine to itself, but not the disk. The builds ran in turn, three times.

| Backup | `74db538` | Before | After |
|---|---|---|---|
| 10,000 riders, idle | 1.0, 1.1, 1.0 s | 2.7, 2.7, 2.9 s | 2.4, 2.5, 2.3 s |
| 100,000 riders, idle | 5.0, 3.9, 4.8 s for 218 MB | 10.4, 10.5, 11.2 s for 259 MB | 5.0, 5.2, 5.2 s |
| The same with `scripts/measure-bulk --rate 1000` | Its `bench` fails in that script | 9.0, 11.2, 10.0 s | 4.9, 6.0, 5.9 s |
| The p99 of writes meanwhile, from 15 to 36 ms | | 60, 69, 75 ms | 74, 97, 94 ms |
| The p99 of reads meanwhile, from 4 ms | | 38, 33, 42 ms | 55, 56, 69 ms |

So clients see a higher p99 for half as long. Neither build keeps its rise within a half. `--max-rows-per-second` does not limit the registration.

With 400,000 riders and 1,071 MB, the first two changes gave 20.6 s with 66 s of CPU time, and the third 14.1 s with 46 s, in one run each. Of those 14 s, the registration takes 5.

A restore of 798,000 rows took 5.8, 6.0 and 6.0 s with 4 batches, and 3.8, 3.9 and 4.0 s with 16. The followers still spend a third of their time on reading absent keys.

## What failed

**Updating 16 shards of a directory in lockstep** (`dad901f6`) shares their ten listings and two of their six syncs. Registering 20,000 targets took 1.04, 1.16 and 2.33 s,
against 1.02, 0.97 and 0.86 s with groups of one, and 0.97, 1.05 and 1.61 s with 256 shards at once. I infer that the writers of one directory wait for its lock. It might pay on S3, where a listing is a request. That was not measured.

The fixed cost of about 1.3 s therefore remains, and so does the rewriting of all shards for every 2^20 targets.
