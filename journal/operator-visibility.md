# Request metrics and the cluster's status

## Counting requests

Reads are the most frequent operation, so a counter on their path must cost next to nothing.

| Option | Verdict |
|---|---|
| Prometheus vectors | Not built: a label hash, a read lock and cache lines that every core writes |
| Counters in each connection | Not built: no sharing, but about 1 KiB for each of up to 32,768 sessions, which every scrape would walk under the server's lock |
| **64 stripes, assigned to connections in turn** | 115 ns for a request with both clock readings, and 106 ns of CPU with 8 cores recording at once. No allocation (`go test ./internal/frontend/requeststats -bench .`) |

Buckets first doubled, and the console showed a p50 of 384 ms for `pg_sleep(0.27)`. Each doubling now has eight; Prometheus still gets one. `domicile bench` has exact quantiles.
Errors go through a mutex and a map, since they are rare and their codes are open-ended.

## Collecting the status

| Option | Verdict |
|---|---|
| The browser or the command asks every node over HTTP | Needs a route, a trusted certificate and a login for each node, and cross-origin rules |
| Nodes gossip their reports | Quadratic traffic that nobody reads most of the time |
| **The node that is asked asks the others over the peer links** | No work while nobody watches, and the links are already authenticated. The far side of a cut is unknown, and an answer then takes 2 s |

Only replies to the current round count. A cached "ready" of a node that has just been stopped would let a rolling restart take down a second zone.

The browser keeps the plots' history. Sending each node's history would make an answer for 500 nodes several megabytes, and Prometheus
already keeps one. So the plots start empty.

A wrong first design: the table of regions counted `ready` nodes, which is 0 of 3 everywhere as soon as any region is cut off. It now counts
those that serve their own region.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The console

The node asks all others over the peer links, so the browser needs to reach only that one. A node that gives no answer in
2 s is `unreachable`. During a cut, open a node on each side to see both.

Each cell of *Links* is the worst among the nodes of the row's region. The plots start when the page is opened, and keep
5 minutes. They show the requests that succeeded. The statements of an open transaction count as reads, and its `COMMIT` as a write if it wrote.
A dotted line lacks the requests of some node. A table stops updating while you have text selected in it.

*Top statements* sums the 16 that each gateway reports, so a figure may be too low for a statement that is not among them everywhere.
Finding slow statements explains the texts and *Contended tables*. Any node shows those of all regions.

A *warning* does not make the cluster unhealthy:

| Warning | Shown |
|---|---|
| A link is cut | While two regions reach each other only through a third |
| Erasures cannot be counted | While no node of their region answers |
| An erasure missed the purge deadline | For 24 hours, unless the nodes that saw it restart. `domicile.erasures` keeps the times |
| Transactions fail | Only in the console, while one SQLSTATE ends 20% of a region's transactions, and at least two a second |
