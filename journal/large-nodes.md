# Rebuild, backup and the personal store on a large node

Only the [concurrent export](concurrent-export.md) of the designs below is built. Each figure is one run of `4cd5c8e7` on 20 shared cores, with one region of three nodes, so it only shows where the time goes.

## Measurements

| Work | 100,000 riders | 1,000,000 riders |
|---|---|---|
| Backup, with 3,000 transactions a second at its start | 262 MB in 14.8 s | 2,625 MB in 146 s |

In 80 s of the larger backup, the node spent 28 s of CPU on rewriting the key store's shards, 21 s on the scan for holders, 29 s on the scan that writes, and 16 s on encryption.
Of the 29 s, 12 were `Watcher.Get`, which looks up each row again for its values. Each scan uses one goroutine. Every 2^20 targets rewrite all 4,096 shards, so that term is quadratic.

A run of 20 minutes at 1,000 transactions a second had 14 times `memory_mib` of data. From minute 3 to 14, a node passed 65 to 110 MiB a minute to write calls, and its `write_bytes` rose by about 1,130 MiB a minute.
So write amplification was steady. Memory was not: see [F620](bugs/bug-f620-memory-outside-the-go-heap.md). The run missed the latency limits and had unsuccessful requests, and its generator lacked CPU time.

## Designs

**Rebuild.** A snapshot reads values in key order, which is one random read for each row once slots are scattered. Copy the slots in file order instead, decrypted and encrypted again in parallel,
and then the rows with their locators unchanged. Resend the slots that change behind the cursor, as for rows, so erasures still arrive. The receiver ingests 32 MiB at once, and continues the source's checkpoint numbers.
Sources with seed files or missing values, and those of other regions, need the present path. The risk is that an outdated but authentic slot would be copied unnoticed.

**Personal store.** Keep the sorted file list and the files with free slots between checkpoints, and sync the changed files concurrently. Before a checkpoint writes slots, it durably lists the files that it will change.
A start then zeroes the unused slots of only those files, or of all if the list is invalid.

**Backup.** Read values by the snapshot's locator, and look a row up only if its slot is invalid. Scan, encrypt and write ranges concurrently. Spill targets by shard, so that a backup rewrites each shard once.
