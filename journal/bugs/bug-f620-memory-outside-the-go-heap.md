# F620: memory outside the Go heap grows when the data far exceeds `memory_mib`

- **Found by** `RIDER_COUNT=1000000 scripts/bench-beyond-memory BINARY D --duration 20m`, once, on `4cd5c8e7` and 20 shared cores. Each node stored 1.7 GiB, with a `memory_mib` of 128.
- **Symptom:** One node's resident size was 330 MiB after a minute, 665 after 5, 880 after 10 and about 1,100 from minute 15 to 20. The report gave 1,141, 895 and 1,233 MiB for the three nodes.
- **Cause:** A read that waits for the disk has a thread, and Pebble allocates its block with `malloc`. glibc gives each thread an arena, up to eight for each core.
  `malloc_trim` does not release the free top of such an arena. With 243 threads, `mallinfo2` reported 36 MiB in use and 754 MiB free.
- **Wrong guess:** That idle cursors pinned evicted blocks. They do, but Pebble never held more than 36 MiB.
- **Fix:** `M_ARENA_MAX` is 8.
- **Test:** `TestArenaCountDoesNotGrowWithThreads`.

## Measurements

400,000 riders do not show the growth, since their filters and indexes still fit the block cache. These runs had them with 8% of `memory_mib` for that cache instead of 20%,
which is the ratio of 1,000,000 riders. The three nodes of one cluster ran the variants side by side, on a machine with a load average above 100.

| Variant | Run | Peak resident size, MiB | Arenas at the end, MiB | Minor page faults, millions |
|---|---|---|---|---|
| Before | 240 s | 884 | 790 | |
| Before | 120 s | 547 | 325 | 1.8 |
| **Eight arenas** | The same 120 s | 307, 310 | 88, 86 | 1.4, 1.5 |
| Eight arenas | 100 s | 332 | 90 | 0.9 |
| A trim threshold of 1 MiB | The same 100 s | 417 | 253 | 6.3 |
| Eight arenas, and a threshold of 2 MiB | The same 100 s | 341 | 71 | 4.3 |

The nodes of the run of 120 s used 129 and 129 s of CPU time with eight arenas, and 123 s without. A fixed threshold costs page faults and saves little.
