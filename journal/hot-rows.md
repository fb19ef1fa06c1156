# Hot rows

## Measurements

Six regions on an idle 32-core EPYC VM at `67aeb1f`, 10,000 wallets a region, 10% cross-border, three runs of 5 s. The invariants held.

| | Completed a second | Local p50, ms | Local p99, ms | Cross-border p99, ms | CPU, µs |
|---|---|---|---|---|---|
| One account, 20,000 offered | 20,005, 19,968, 19,983 | 12, 12, 11 | 51, 25.4, 18 | 326, 320, 318 | 531, 545, 483 |
| Uniform transfers, 40,000 offered | 40,079, 40,067, 39,996 | 21, 21, 18 | 163, 158, 154 | 420, 361, 354 | 463, 429, 428 |
| Zipf(1.1) transfers, 40,000 offered | 39,934, 39,936, 39,990 | 201, 184, 176 | 499, 248, 216 | 706, 396, 365 | 513, 466, 459 |

The hot account takes its rate, but met the p99 limit of 25 ms in one run of three. Skew costs 7 to 11% more CPU. Neither kind of
transfer was driven to saturation; at 430 µs, 32 cores bound the uniform rate at 75,000, so the skewed one is above half of it. With
skew nearly every local transfer waits for a cross-border one, for about one round trip and no longer. The first skewed run
had 44 refusals with 53000.

## The chain behind an in-doubt transaction

Each add above an in-doubt placeholder stayed in memory, and in every checkpoint, until the heal.

| Option | Verdict |
|---|---|
| Merge each add into the previous one as it executes | Wrong: after the heal, a snapshot or a waiting reader between them needs the row there |
| Merge adds at or below the home's `collectedTime`, never across a pending transaction | Chosen. Snapshots there already get 72000 |

A restart forgot `collectedTime` for foreign homes, and would have answered a snapshot between merged adds with an older row. So
checkpoints store `foldedTime`. My first version never merged anything in a home whose only writes were those adds, because they
did not advance `collectedTime`.

I expected deciding an add to be linear in the chain. It already used running sums, but only for amounts below 2^32, which merged
adds exceed. The sums now wrap around, and a weight says when they are exact. A cross-border add in the middle of a chain still costs
time linear in it; that did not show in a profile of two regions at 20,000 a second.

A row that an in-doubt transaction only reads still keeps all its later versions.
