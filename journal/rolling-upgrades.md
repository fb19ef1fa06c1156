# Rolling upgrades

## Problem

Every release so far has changed the wire format, the program version and several stored formats, and a node refused any peer with
another wire version. So an upgrade stopped all nodes in all regions, and the first start of the new release made it irreversible.

Two builds can run together only if they compute the same result for every logged program, and if the later one writes nothing
that the earlier one cannot read. The switch to the new behavior then needs an order: no node may meet new data before it is known to support it.

## Options

None of the rejected options was built, apart from the version of repository objects below.

| Question | Option | Result |
|---|---|---|
| How many versions | One for each format, with a table from the cluster version | Five tables with one row each. All five formats had the number 4 anyway |
| | **One number** | A release that changes one format renumbers the others, which costs a header byte |
| What selects the evaluator | A flag of the process | Nodes learn of the finalization at different times, so a session could see new results and then old ones. Each version would need a statement cache of its own |
| | **The catalog of the era** | The version is one more dependency of a compiled statement. The existing paths for DDL recompile prepared statements, and retry a record that meets another catalog |
| Where the row is | In the catalog's header | It would change `Catalog.Version`, so a finalized new cluster would not be empty for a restore, and a restore would lower the version |
| | **A row of its own in the catalog's relation** | Session tokens treat it like DDL. A backup carries it, and a restore skips it |
| How peers agree | A reply to the preamble with the highest common version | One more round trip for each connection, and two upgraded nodes would use a format that a relay or a rolled-back disk lacks |
| | **Each end writes the cluster's version, and announces it in the stream** | No round trip. The preamble is outside TLS, so its version can refuse a connection but is never adopted |
| A node that goes back between its answer and the commit | Two phases, in which each member first promises durably | A finalization that fails halfway would leave nodes that can neither go back nor use the new version |
| | **It exits when it learns the version** | That costs one node until its restart, and needs the announcement anyway, for wiped disks and new members |
| What proves support | Each node writes its range to the global log at its start | A rolled-back or cut-off node cannot retract it, and a spare has no gateway |
| | **A membership exchange with each member, at the finalization** | It reaches spares, and brings the newest placements, so a member that another region has added is asked too |

[An earlier entry](evaluator-versions.md) rejected a switch at an era, because a cut-off region would keep the wrong answers. That is now the
purpose: the region must keep them until it is upgraded. A program still carries its version, and those of versions 1 to 3 replay as before.

## The order

A process *activates* a version only after it has synced it to the file `cluster-version`. It learns the version from an era's catalog,
from an announcement that precedes a peer's messages, or from a membership exchange. The announcement is sent when a batch of messages is
written, so it covers every message that was encoded after the activation. By induction over the hops, a process that handles data of version 5 has stored 5.
A log server therefore cannot store such data ahead of its executor, although only the executor reads the global log.

A process that learns a version which it lacks stores it too, and executes itself again. That start then refuses. Returning an error
instead would have drained the node, which goes on handling messages.

An empty global log means version 4 in every build, or two builds would disagree on it. So the creator of a cluster ID records its highest version,
and the nodes commit that before they pass `/readyz`.

## The second build

A build tag would have needed a hook in the production code for each format that it changes. Package `nextrelease` instead edits six places with
`go build -overlay`, as the next release's developer would. The build takes 79 s of CPU time without a cache. A unit test fails if an anchor is gone.

## What failed

- The objects of the backup repository first got the active version in their envelope. A node repairs a copy by encoding the payload again and comparing
  the bytes, so the first backup after a finalization failed with "the two copies have different contents". Only the test with two builds showed it.
- The decoder of a program first compared its version with the execution's catalog. `DecodeDerivations` has none, and so refused every program.
- An open transaction first got 40001 at its commit, as after DDL on its tables. Its calls are now bound again, and keep their digests.
- A stand-in that wrote its log format before the finalization passed the test: the node that went back set its logs aside as corrupt, and took them from its peers.
  The test now fails on that log line. With a stand-in that changed `to_hex` too early, the test hung in the restart of a node, which now has a timeout.

## Checks

Each was one run, on a busy machine, so its latencies mean nothing.

| Run | Result |
|---|---|
| Six regions under `domicile bench --rate 100` for 240 s. `au` was cut off while it, `eu` and `us` were upgraded, and one node went back | The finalization was refused until all 18 nodes had the new build, and then took 1.7 s. All ten invariants held over 24,524 transactions. The clients do not retire their connections, so the 20 restarts gave them 597 times 57P01, and 53 lost connections |
| Two regions with TLS, a spare, a continuous backup and a replication slot | The spare alone held up the finalization. The slot and the restored archive had the rows of both versions |
| Two nodes a zone, finalized under 200 transactions a second | No client got an error, and all invariants held |
| `domicile check --duration 30s` of the stand-in, at version 5, with kills, a cut, a wipe, old disks, a replacement and a restore | All 17 promises held over 33,257 operations. A longer run was interrupted before its verification |
