# A restart after a failed fsync

## Problem

When a writeback fails, Linux reports the error once, marks the pages clean and keeps them. The node stops, but its next start reads
those pages, and its fsync succeeds without writing them. A file system that models this showed two faults: the log recovered an entry that
a reboot then lost, and the personal store skipped a slot that read as zero while the disk still held the value.

## Options

| Option | Why not |
|---|---|
| `posix_fadvise(DONTNEED)` before recovery | It is advice, and a page that another process has mapped stays |
| Recover with `O_DIRECT` | Not every file system has it, and the in-memory one of the tests could not check it |
| A marker file after the failure | It needs a write to the disk that has just failed |

## Choice

Recovery writes again what it is about to rely on. The log rewrites its newest segment before it parses it, since a page may be evicted
between a parse and a later rewrite. That is at most 10 s or about 64 MiB. The personal store zeroes all unused slots, which it
already read at each start.

Pebble's manifest was expected to have the same fault, and does not: `Open` flushes the empty memtable, which writes a new manifest before
any file is deleted. The test fails each sync of a checkpoint in turn, so it would show a change in that. Files that are replaced by a rename
never expose a failed write.
