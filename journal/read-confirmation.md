# Confirming the rows behind a write set

## Problem

A gateway computes a write set from one replica's rows, and every zone installs it without reading them. The leader compares versions, not values. So a row that was wrong on that
replica, despite valid checksums, became everyone's state, and no digest differed. [F650](bugs/bug-f650-wrong-row-spreads.md) has the reproduction. Verdicts were off by default for that reason.

## Options

| Option | Why not |
|---|---|
| The logged record carries a hash of its reads, and the home's replicas compare it as they install | It only detects. The client has its answer by then, and foreign zones cannot abort without reading the rows too (I2). The two correct replicas would be left with a wrong log. It also costs three reads of each row, and wide-area bytes |
| One more checksum, stored with each version | It misses a lost write, a stale version and a wrong replay, which are likelier than a flipped bit. It changes the stored format |
| The leader compares the values | It owns few of the rows, and its pass is serial |
| **A second replica confirms the rows before the write set is logged** | Chosen. It prevents the wrong write, changes no stored format, and reads each row once more. It costs a round trip between zones |

A record without a confirmation is replayed, which is always safe: the faulty replica then writes something else, and the digests stop it.

## Design

| Question | Choice |
|---|---|
| What is compared | A sum of row hashes for each page, with its span, so a missing or extra row differs too. Under pending adds it covers the stored row below them |
| At which position | A snapshot, since two replicas' newest rows differ all the time on a hot key |
| A second replica that is a few batches behind | It answers at its own frontier, once that covers the page's newest version, and the read set takes the lower frontier. A write that the first replica has lost in between is then a conflict |
| Who confirms | Never the node that served the page, also not through a hedge. Each zone asks the next, and avoids slow nodes as other reads do |
| The catalog and the `global` tables | Each answer includes their digest, which a node computes from the rows when it loads them. A leader repairs only if its own digest is the same |
| Rows of another home | That home confirms them, so not even a whole region's wrong copy spreads. The checksums travel with the record. The leader accepts it at once, and logs the verdict only if the answer precedes the seal. Waiting first would make records late |

The gateway's execution is not repeated. A fault in it, or in that node's memory for `global` rows after they were loaded, still reaches the log. So does a row that is equally wrong in two zones of its home.

## Cost

The rows are alternating runs on 12 reserved cores of a busy machine, with the invariants checked. The same build's CPU time varies there by 10%, more than the effect.

| One region of nine nodes, 6,000 a second | Write p50, ms | Server µs | Peer writes a second |
|---|---|---|---|
| Without the confirmation | 9.3; 9.9 | 807; 880 | 46,700 |
| With it | 14.3; 11.2 | 901; 859 | 62,700 |

The first run with it had a stall of half a second. In the profiles the confirmation takes about 4%: 0.6 at the gateway, 1.4 at the second replica, and the rest in sockets.
A transaction sends 1.3 more requests, and would send one for each of its pages in a large zone.

| Change | Its own figure |
|---|---|
| The confirmation overlaps the read index that confirms the era, now also in a zone of one node | 18 nodes at 5,000 a second: the write p50 went from 13.9, 14.3 and 15.3 ms to 13.7, 13.2 and 12.2. Server CPU time was 6 to 9% higher in each pair, and that of the unchanged generator 2 to 10%. Side by side, it was 1.5% higher twice. I expected the two to share their writes, but those fell by 1% |
| A seal stays below an unconfirmed fragment for up to 10 ms. A position leaves only 5 ms at its farthest home | On a saturated machine, 72% of the cross-border commits were validated instead of 69%, in one run side by side. That is within the noise. On 48 machines, before it, 59% were |

These were not built:

- Asking both replicas at once saves the round trip in a sharded zone, but needs a message for each stage of the dry run, and a second round whenever the replicas' frontiers differ on the row. The measured clusters were short of CPU time.
- If the owner asked its own replica, all confirmations of a pass would share one message. Each stage of a dry run would then take two round trips.
