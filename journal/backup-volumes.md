# Backups in S3 buckets

## Problem

All nodes of a region had to share a file system with hard links. The ledger and key store had an interface for their storage, but the files of a backup used `os.Root` directly.

## Options

| Option | Result |
|---|---|
| A bucket only for the ledger and key store | Rejected: the segments would still need NFS |
| One interface, `volume.Directory`, below both | Chosen. Only the local implementation uses temporary names, links and syncs |
| The AWS SDK's default chain of credentials | Not built: a dependency of its `config` module was unavailable. Nodes read the three standard variables |

A directory in a bucket has a hidden marker object, whose time replaces that of the directory. Its update is conditional, so a heartbeat cannot recreate a deleted backup.

## Conditional writes in SeaweedFS

Version 4.16 [accepts several concurrent writers](https://github.com/seaweedfs/seaweedfs/issues/8800) of one name. In 4.18 exactly one succeeds, which `TestBucket` checks.
A loser waits for a lock with exponential backoff: eight writers returned after 5 ms, 2 s, 4.5 s, 7.8 s, 12 s and 18 s. The first test had 30 such rounds, and exceeded ten minutes.
So collisions in the ledger may delay erasures by seconds on that server. Throughput on S3 was not measured.

## The test's server once died

In one run the server refused connections after its first requests. It has `Pdeathsig`, which Linux sends when the forking *thread* exits, and it was started from an unlocked goroutine.
A local cluster launches each process on a locked thread that ends with that process, so the exit of any other test's node could kill the server. It now has a thread of its own.
That cause is inferred, and was not reproduced. The server also exits at once if a predecessor still has its ports, as one does for 10 s after SIGTERM. The tests send SIGKILL and wait, and 80 such launches in a row succeeded.
