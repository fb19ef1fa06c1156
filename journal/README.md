# Journal

Each file records one design decision: the problem, the options that were tried, and what failed. [bugs/](bugs) has the history of single bugs.
The entries describe their own time, and many end with the exact rules and corner cases as built. The [manual](../README.md#documentation) describes the product as it is.

## Ordering and logs

- [Ordering: one log for each home, replayed everywhere](ordering-design.md)
- [Views, freezes and fences](views-and-fences.md)
- [A readmitted region as a witness](readmitted-witness.md)
- [The home `world`](world-home.md)
- [The voters of the global log and of home `world`](cross-region-voters.md)
- [Driving etcd Raft deterministically](raft-driver.md)
- [One write-ahead log for all Raft groups of a node](write-ahead-log.md)
- [When logs append](log-cadence.md)
- [Wake-ups in the logs and peer links](log-wakeups.md)
- [The throughput of a log, and its fixed cost](log-throughput.md)
- [Rejoining a log with an empty or old disk](log-rejoin.md)
- [Bounding the logs while a node is down](log-retention.md)
- [Long cuts and slow links at the peak](long-cuts-at-peak.md)
- [Running on the median of the zones' clocks](median-clock.md)
- [Logging write sets when nothing conflicts](resolver.md)
- [Repairs and verdicts](repair-and-verdicts.md)
- [Validated records without the coordinator](detached-parts.md)
- [Write sets across eras, and copied references](write-sets-across-eras.md)
- [Confirming the rows behind a write set](read-confirmation.md)
- [The exchanges of a local write](write-exchanges.md)
- [Deferring the writers of a hot row](deferred-writers.md)
- [The margin of a cross-border position](late-fragments.md)
- [Replacing a slow leader](slow-leader.md)
- [Bypassing a slow machine](slow-machines.md)
- [Work between other regions while the global leader's region is slow](slow-region.md)
- [Region phases and the append interval under load](region-phases.md)
- [Peer transport](peer-transport.md)
- [Aggregating the periodic reports](report-aggregation.md)

## Execution and contention

- [Footprints from a dry run](reconnaissance.md)
- [Keys that concurrent transactions move](moving-keys.md)
- [Hot rows](hot-rows.md)
- [Tails: ranges whose cost does not grow with their writers](tails.md)
- [Reservations for starving transactions](reservations.md)
- [The tails of two new applications](application-tails.md)
- [Deciding a bounded add from two rows](bounded-add-decision.md)
- [Quarantine](quarantine.md)
- [The roots of a quarantine, and the bound on pending work](pending-bound.md)
- [An engine for each home](home-engines.md)
- [Keeping one home's heavy transaction from stalling the others](home-isolation.md)
- [Inputs and outcomes from another zone](input-failover.md)
- [The version log](version-log.md)
- [The cost of installing and checkpointing](installation-cost.md)
- [Applying the logs at the full rate](apply-path.md)
- [The cost of replaying a program](replay-cost.md)
- [The work budget](work-budget.md)
- [Large inputs and memory bounds](memory-bounds.md)
- [Scans over deleted keys](queue-deletions.md)
- [Admission control](admission-control.md)
- [Overload: refusing by the time in the queue](overload.md)
- [Batching intervals that follow the CPU headroom](cadence.md)
- [The pace of catching up](catch-up-pace.md)
- [The own home first, and periodic work under a backlog](own-home-first.md)

## Reads and sessions

- [Sessions on an event loop](event-loop.md)
- [One event loop for clients and peers](one-event-loop.md)
- [Reads: batched sockets and read index rounds](batched-sockets.md)
- [Reading the rows of other nodes](remote-reads.md)
- [Forwarding statements to their owner](statement-forwarding.md)
- [change-feed.md](change-feed.md): the stream of committed row versions, and replication slots
- [Direct reads](direct-reads.md)
- [Fresh reads of other homes](fresh-foreign-reads.md)
- [Closed-loop index scans](closed-loop-scans.md)
- [Deferring statements in the protocol layer](pipelined-transactions.md)
- [Sequences, advisory locks and savepoints](session-functions.md)
- [Row locks for transaction blocks](row-locks.md)
- [Committing setval with its transaction](transactional-setval.md)
- [Idempotency keys and deferred calls as system rows](deferred-calls.md)
- [Evidence for `domicile.transaction_status`](transaction-status.md)

## SQL

- [Canonical text: copy tokens, do not deparse](canonical-text.md)
- [The query executor: closures over registers, planned by rules](query-executor.md)
- [Key spans, and choosing an index without statistics](key-spans-and-index-choice.md)
- [PL/pgSQL: own statement parser, whole-body compilation, linear probing](plpgsql-compiler.md)
- [Built-in functions that give the same bits on every replica](deterministic-builtins.md)
- [Matching PostgreSQL's order of evaluation](evaluation-order.md)
- [Changing the evaluator](evaluator-versions.md)
- [Case rules and character classes](unicode-case.md)
- [Staged schema changes](staged-schema-changes.md)
- [System catalogs, arrays and windows](system-catalogs.md)
- [Frameworks](frameworks.md)
- [Row triggers](triggers.md)
- [pg_dump in both directions](pg-dump.md)
- [Bulk loading](bulk-loading.md)
- [Resuming a CSV import exactly](csv-import.md)
- [Access control and TLS](access-control.md)

## Personal data and backups

- [Personal computations and the personal type check](personal-computations.md)
- [Unique indexes on personal columns](personal-unique-index.md)
- [Declared data subjects, and references written as values](data-subjects.md)
- [Purging personal values by a deadline](purge.md)
- [Destroying the key of an absent node](key-custody.md)
- [Backups](backup.md)
- [Backups in S3 buckets](backup-volumes.md)
- [Point-in-time restore](point-in-time-restore.md)
- [The identity of tables across backups](erasure-identity.md)
- [Holders and one key store](erasure-holders.md)
- [Holder rows](holder-rows.md)
- [Backup format 4: encrypted rows, conversion and late subject keys](backup-format-4.md)

## Storage, recovery and membership

- [Row and catalog storage](row-and-catalog-storage.md)
- [Checkpoint storage](checkpoint-storage.md)
- [Stores far larger than memory](large-stores.md)
- [The range cache](range-cache.md)
- [Five wrong assumptions about Raft and Pebble](library-assumptions.md)
- [A restart after a failed fsync](failed-fsync.md)
- [A concurrent export, and a wider restore](concurrent-export.md)
- [Snapshot transfer](snapshot-transfer.md)
- [Large nodes](large-nodes.md): profiles and unbuilt designs for rebuild, backup and the personal store.
- [The path past log retention](home-transfer.md)
- [Digests between regions](region-digests.md)
- [One recovery plan for all logs](recovery-plan.md)
- [Region generations](region-generations.md)
- [Exporting the rows of stopped nodes](salvage.md)
- [Cluster ID](cluster-id.md)
- [Changing the nodes online](membership.md)
- [The bucket map](bucket-map.md)
- [Adding and draining replica sets](growth.md)
- [Draining a node without failing a transaction](graceful-drain.md)
- [Rolling upgrades](rolling-upgrades.md)

## Measurement and testing

- [Unfinished work](unfinished-work.md): commits that are in the history, but not in the product.
- [A profile of the request path](request-profile.md)
- [The baseline](baseline.md)
- [What the fixes since `bd2cc5f` cost](cost-of-fixes.md)
- [Where the time goes](time-shares.md)
- [Open leads](open-leads.md)
- [Acceptance runs on separate machines](acceptance.md)
- [Scaling out](scale-out.md)
- [The peak on real machines](peak-on-real-machines.md)
- [Earlier figures](earlier-figures.md)
- [Many nodes on one machine](one-machine-cpu.md)
- [Side by side with PostgreSQL](postgres-comparison.md)
- [The load generator and its model](benchmark-generator.md)
- [The ledger workloads, and their baseline](ledger-workload.md)
- [The stage benchmarks](stage-benchmarks.md)
- [The link proxy's timing and CPU cost](link-proxy.md)
- [Request metrics and the cluster's status](operator-visibility.md)
- [Statement statistics, activity and `EXPLAIN ANALYZE`](statement-statistics.md)
- [The final check](final-check.md): each promise with its evidence and its exceptions.
- [The problems that the documents of `a83b7af` admitted](admitted-problems.md), each with a verdict.
- [The fault test's checker](fault-checker.md)
- [How many clusters the tests run at once](test-load.md)
- [A test for where features meet](mixed-features-test.md)
- [The gateway in the simulation](gateway-simulation.md)
