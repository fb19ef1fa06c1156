# F620: memory outside the Go heap grows when the data far exceeds `memory_mib`

- **Found by** `RIDER_COUNT=1000000 scripts/bench-beyond-memory BINARY D --duration 20m`, once, on `4cd5c8e7` and 20 shared cores. Each node stored 1.7 GiB, with a `memory_mib` of 128.
- **Symptom:** One node's resident size was 330 MiB after a minute, 665 after 5, 880 after 10 and about 1,100 from minute 15 to 20. The report gave 1,141, 895 and 1,233 MiB for the three nodes.
- **Cause:** Not established. At 1,030 MiB the Go runtime held 188 MiB, so the rest is probably in the C heap, where Pebble keeps its block cache. `malloc_trim` already runs every second.
- **Next step:** `mallinfo2` tells a leak from free memory in glibc's arenas. For the latter, try `M_ARENA_MAX` and a fixed `M_TRIM_THRESHOLD`.
- **Test:** None.
