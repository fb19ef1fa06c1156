# The tails of two new applications

## Problem

`domicile bench --workload auction` and `fulfillment` were written as an application would be, and not changed after their first run. On two regions
and 8 cores both collapsed: at 5,000 and 2,500 writes a second, under 1,000 a second did work, and local p99 was 2,204 and 2,441 ms.

A local transaction behind a pending cross-border one waits 170 ms. If it is then stale, its retry waits behind the next one. So the tail is a
multiple of 170 ms, and the roofline is one attempt: 170 ms, against 255 for a cross-border transaction.

| Cause | Change |
|---|---|
| After four stale guesses a bid declared all bidders from one key on, which every zone read | It reserves the lot instead (`reservations.md`) |
| A hint covered one counter, and only if nothing else moved. An order moves its number and the head of a free list | A window for each relation and kind of access: insert, delete, row, start and end of a scan |
| Only retries looked ahead | A first attempt does too, over at most 256 keys |
| A retry declared the foreign bidder of an earlier guess or an untaken branch, and so became cross-border | It keeps to its own home for three attempts |
| The previous bidder is only in the arguments of a pending bid | The row's owner returns the pending programs. The gateway runs its transaction after each, and declares those keys |

A hinted record still offers the write set of its exact guess.

## Measurements

Two regions 150 ms apart, one node a zone, 10% cross-border, windows of 5 s, builds in turn. The runs had 8 cores of a shared machine whose other cores
were overloaded, so CPU times are several times those of an idle one. Latencies are p99 in ms.

| `auction`, 2,000 a second | Local | Cross-border | Server µs |
|---|---|---|---|
| Before | 1,819, 660, 1,082 | 1,819, 826, 1,260 | 5,514, 3,764, 4,590 |
| Reservations | 500, 474, 512 | 1,199, 1,767, 758 | 2,405, 2,473, 2,595 |
| And windows, lookahead and one home | 384, 389, 439 | 747, 1,748, 778 | 2,697, 2,285, 2,623 |
| The same, in a second series | 409, 390, 438 | 1,539, 1,505, 778 | 2,598, 2,333, 2,543 |
| And pending programs | 329, 313, 334 | 754, 754, 777 | 2,372, 2,306, 2,746 |
| Final build, in a third series | 342, 316, 341 | 814, 741, 764 | 2,512, 2,385, 2,608 |

Pending programs cut the stale local guesses from 2,730, 2,866 and 2,541 to 680, 603 and 731.

| `fulfillment` | Local | Cross-border | Refused of 10,000 |
|---|---|---|---|
| 1,000 a second, before | 172, 174, 169 | 534, 517, 525 | |
| Reservations | 169, 167, 172 | 513, 522, 534 | |
| And windows, lookahead and one home | 170, 169, 168 | 274, 273, 265 | |
| 2,000 a second, which saturates the cores: reservations | 538, 860, 889 | 1,065, 1,316, 1,289 | 794, 1,675, 1,374 |
| And windows, lookahead and one home | 251, 412, 712 | 495, 652, 974 | 0, 103, 804 |
| Final build, in a third series | 341, 583, 344 | 626, 827, 557 | 0, 372, 12 |

The last two rows also have an engine for each home. `transfers --zipf 1.1` at 4,000 a second has no stale guess: local p99 is 193, 188 and 190 ms, against 285, 275 and 284
across borders. That is the roofline, since such a transfer reads a balance that the pending one assigns.

## Wrong guesses

- Windows everywhere made `tpcc --size 1` at 400 a second cost 8,696, 9,285 and 9,980 µs instead of 7,901, 6,668 and 7,410. Each delivery read thousands of order
  lines, and still needed its lookahead. A statement now gets windows only if they alone have explained a stale guess, or with pending programs.
  The final build took 7,988, 7,641 and 8,080 against 7,165, 7,531 and 7,919, with other changes in between.
- An insert under a small random ID looks like a counter. A window is refused if it holds 1,024 rows, or 8 across partition values, or if the partition value has ever moved backwards.
- Taking the keys from the footprints of pending writers would inherit what they inherited, without bound. It was not built.

## What remains

**The auction's local p99 is still above one cross-border attempt**, though below the cross-border p99. Neither application was run at 10,000 a second. A trace of slow bids, before pending programs,
showed mostly two cross-border attempts, three local ones, or one of each. The CPU profile is flat. A guess cannot see the bids of the 12 ms before its position, or of
about 170 ms before a cross-border position, and a local bid that follows a foreign winner needs a second, cross-border attempt. Closing that gap takes keys that are chosen at
execution, with inputs fetched on demand. The leader could supply the local ones, but not another home.

The resolver's repair step would not help: these conflicts are with pending cross-border writes, whose values the leader does not have.
