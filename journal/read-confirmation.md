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
