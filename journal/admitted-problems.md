# The problems that the documents of `a83b7af` admitted

A reader of that release's manual, journal and tests listed 104 problems, J1 to J104, that its known issues omitted. This page has a verdict on each.
"No promise" means that the behavior is real, but outside the [promises](../docs/promises.md) or their fault model. "Read" marks a verdict from reading alone, and "Run" one from an experiment.
IDs such as B1 or KS2 number the promises in the testers' list, which was drawn from that manual.

| ID | Trigger | Verdict | Bugs | Evidence |
|---|---|---|---|---|
| J1 | Erasure of a reused key during a continuous backup | bug | [F930](bugs/bug-f930-erasure-destroys-archive-of-other-holder.md) | Run. The bug's file has its state. |
| J2 | A write that does not compile, under a claimed key | bug | [F931](bugs/bug-f931-false-duplicate-for-a-prepared-write.md) | Run. The bug's file has its state. |
| J3 | A deferred call that fails | bug | [F943](bugs/bug-f943-slow-region-fails-a-deferred-call.md) | Run. The bug's file has its state. |
| J4 | Unchecked erasure of a reused key | bug | [F932](bugs/bug-f932-unchecked-erasure-of-reused-key.md) | Run. The bug's file has its state. |
| J5 | Restore with a tentative erasure | no promise | [F010](bugs/bug-f010-failed-deferred-erasure.md) | Read. KS9 promises exactly this, the fault is a whole region's loss, no secret is destroyed, and F010's journal proves that no restore can know the outcome. |
| J6 | Writes to a drill before its take-over | no promise |  | Read. K11 promises that a take-over repeats the erasure; in the successor's order it follows those writes, and E1 clears every value. References have no time, so "newer" cannot be told. The manual now says so. |
| J7 | Old disks or a restored machine | no promise |  | Read. Each case needs both zones that had the commit to be old or down at once, outside B1's "any single-zone loss". A machine restored with its memory cannot be told from a paused process. |
| J8 | Refusals of `recover` | bug in one of three parts | [F1740](bugs/bug-f1740-lost-global-row-blocks-recovery.md) | Run: the refusal after a lost write of global rows is fixed. The other two (last zone past the retention; no region with the same buckets) were only read: no promise, since B1 covers "any single-zone loss" and RC2 promises those refusals. |
| J9 | A repository file damaged in both copies | no promise |  | Read. Two faults, KS5. A shard already blocks only the backups with its subjects; a lost ledger batch may be an unpurged erasure, so no restore is safe without a new stored mark. |
| J10 | Loss of key holders' disks | no promise |  | Read. Both cases lose two disks; brief: "Once acknowledged, it survives any single-zone loss", and promises.md excludes "the loss of two zones' disks". In the second case B5 requires the destruction of the key, so no fix exists. The one-disk form was F300 (`TestOwnerThatInterruptsADestructionWaitsForASecondHolder`). |
| J11 | Key of an abandoned disk | bug | [F1760](bugs/bug-f1760-key-of-an-abandoned-disk-is-not-copied.md) | Run in keycustody's simulation (not on real processes): five holders wiped in turn lost the abandoned disk's key. Fixed. Five disks lost at once stay outside the fault model. |
| J12 | Conditional writes that are not atomic | bug | [F1720](bugs/bug-f1720-racing-conditional-writes.md) | Run, with a proxy that has the race. Fixed for buckets by a probe. NFS options stay a documented requirement. |
| J13 | Files of another cluster | no promise |  | Read. D11 covers "another cluster's disk"; mixing single files, or running a copy of the same cluster, is outside every promise, and forks and digests still stop the node (F168). |
| J14 | Side effects for filtered rows | bug | [F949](bugs/bug-f949-routine-runs-below-a-false-condition.md) | Run. The bug's file has its state. |
| J15 | Rows of `world` in a feed | bug | [F935](bugs/bug-f935-world-rows-reach-no-slot.md) | Run. The bug's file has its state. |
| J16 | Truncation with merged slots | bug | [F936](bugs/bug-f936-truncation-removes-another-homes-rows.md) | Run. The bug's file has its state. |
| J17 | `copy_data` | bug | [F937](bugs/bug-f937-default-subscription-gets-no-row.md) | Run. The bug's file has its state. |
| J18 | Draw after a foreign `setval` | bug | [F933](bugs/bug-f933-draw-ignores-a-setval-that-was-read.md) | Run. The bug's file has its state. |
| J19 | Case mappings after an upgrade | bug | [F938](bugs/bug-f938-upgrade-changes-check.md) | Run. The bug's file has its state. |
| J20 | Joined `LIMIT ... FOR UPDATE` | bug | [F934](bugs/bug-f934-joined-limit-returns-a-modified-row.md) | Run. The bug's file has its state. |
| J21 | Row locks that two sessions hold | bug (silent leader); the rest no promise | [F1780](bugs/bug-f1780-silence-grants-a-row-lock.md) | Run: two workers got one row across a cut link. Other homes, over 4,096 rows and plain writes are outside by L4 and L5, and by the interface specification's 'for rows of the gateway's home' (read). |
| J22 | A faulty gateway machine | no promise |  | Read. The brief's faults are lost zones, latency and cuts; D12 and D14 cover only one wrong replica, not a wrong computation or two equal errors. |
| J23 | A wrong row under a valid checksum | no promise |  | Read. A wrong row under a valid checksum is outside the brief's faults, and D14 promises only that it does not spread. A background comparison of stored rows would be a feature. |
| J24 | Two diverged regions | no promise |  | Read. Divergence is outside the brief's faults, and D12 promises just this behaviour. Two copies cannot vote. |
| J25 | Resend without its key | no promise |  | Read: A11 ('is empty once that has ended') and A10 ('through the same region'), both from the interface specification. Keeping the key would make an unrelated next write claim it. |
| J26 | Half a transaction after `--accept-fork` | no promise |  | Read. It takes lost disks of two zones in each of several regions (outside B1), and M9 promises the listing and the flag. No consistent state has all surviving commits (F374). |
| J27 | A schema change without its work | no promise |  | Read, and its test exists (`TestRecoverListsASchemaChangeWhoseWorkIsLost`). Two lost disks are outside B1; M9 promises exactly the listing and --accept-fork, so it is not silent. No repair was attempted. |
| J28 | Sequences after `recover` | bug | [F427](bugs/bug-f427-sequences-repeat-lost-draws.md) | Run: the old e2e test showed the repeated value. Fixed as above; a loss of more draws than the skip still repeats values, and no exact bound exists. |
| J29 | Damaged entry and seed | no promise |  | Read. It needs all three checkpoints lost and two further damaged files, with encryption off or files from before 74db538; outside B1. The journal proves that the checksum says nothing without the seed. |
| J30 | Clock of a lock's holder | bug | [F1781](bugs/bug-f1781-lease-trusts-one-clock.md) | Read, and unit tests with fake clocks: breaks O8 and O10. Not shown on real processes. |
| J31 | Advisory lock in a deferred call | bug | [F947](bugs/bug-f947-deferred-call-conflicts-with-its-own-attempt.md) | Run. The bug's file has its state. |
| J32 | `set_config` in an exception block | bug | [F948](bugs/bug-f948-exception-handler-keeps-set-config.md) | Run. The bug's file has its state. |
| J33 | Repeated DDL beside a failing transaction | bug | [F1782](bugs/bug-f1782-error-contradicts-earlier-results.md) | Run: 2 of 61 requests had 42703 after a result with that column. The 40001 half was not reproduced; it stays possible only without a timeout. |
| J34 | One repeated word | bug | [F939](bugs/bug-f939-repeated-word-leaves-its-home.md) | Run. The bug's file has its state. |
| J35 | A later subject key | bug | [F1721](bugs/bug-f1721-capture-exceeds-memory.md), [F942](bugs/bug-f942-later-subject-key-blocks-erasures.md) | Both halves run on real processes. |
| J36 | Key of a large absent node | bug | [F1764](bugs/bug-f1764-destruction-waits-for-a-full-scan.md) | Run in keycustody's simulation with a slow scan; no large node measured. Open, no attempt: without the scan, F261 (lost data) returns. |
| J37 | A node that cannot purge | bug | [F1761](bugs/bug-f1761-stalled-disk-keeps-its-key.md), [F1765](bugs/bug-f1765-restart-of-a-holder-delays-a-destruction.md), [F1762](bugs/bug-f1762-restart-loop-keeps-its-key.md) | Stalled disk: run on real processes with fsfreeze, fixed. Holder restarts: simulation, fixed. Restart loop: real processes, fixed for quick loops, open for slow ones. |
| J38 | Absent backup volume | no promise |  | Run. With one copy absent, the erasure reached the other. With the volume absent, it got 40003, and so was never acknowledged. |
| J39 | Erasure beside a drill | no promise |  | Read. K9: a drill's erasures change no backup before a take-over; B5 and E4 concern one cluster's nodes. The manual now also states the second case. |
| J40 | A row that gets its owner later | no promise | [F055](bugs/bug-f055-late-declaration.md) | First case run (`TestRowWithoutAnOwnerCannotTakeItsValueToOne`): a row cannot take a value to an owner, so the backed-up value never was the rider's (KS2). Second case read: W7, a declaration repeats no erasure. |
| J41 | Literal in an unchecked routine | bug | [F940](bugs/bug-f940-unchecked-body-leaks-a-literal.md) | Run. The bug's file has its state. |
| J42 | Literal of `domicile.defer` | bug in one form, fixed | [F1330](bugs/bug-f1330-failed-deferral-leaks-arguments.md) | Run. A deferral that fails sent its literal abroad. Otherwise seven canaries found no path from such a literal into a personal column. The name of an imported file was not tested. |
| J43 | `pg_stat_activity` in a write | bug | [F941](bugs/bug-f941-activity-view-crosses-borders.md) | Run. The bug's file has its state. |
| J44 | Columns that a tool declares as `text` | no promise |  | Read. The residency promise covers the columns that are declared personal. |
| J45 | Short repeated values | no promise | [F067](bugs/bug-f067-repetition-across-rows.md) | Read. The application has itself put such a value in a shared column, and the check for repetitions is a stated heuristic. |
| J46 | A column that becomes personal; a foreign gateway | no promise |  | Read: R16 holds 'afterwards', from the acknowledgement; a concurrent write is one of a still shared column. For the wrong gateway R4 promises only that it is not stored, logged or forwarded; the client itself sent it abroad. |
| J47 | Revocation during a cut | no promise |  | Read: C14 ('keeps the old schema, roles and global rows until the heal'). Refusing logins there would break B4's 'Everything else keeps committing'. |
| J48 | A compromised node | no promise |  | Read: the brief's faults are crashes, cuts and slowness; docs/promises.md: 'Malicious nodes are not covered'. |
| J49 | Secrecy of `gen_random_uuid()` | bug | [F1783](bugs/bug-f1783-predictable-uuid.md) | Run (unit): at version 4 two transactions with one seed and start time draw equal UUIDs; breaks Q1. random() is no secret in PostgreSQL either. |
| J50 | Disclosure by branching | no promise |  | Read: the interface specification allows branching ('other regions learn which branch ran') and unique personal indexes; R12 and R13. A role that may read a value can always send it back. |
| J51 | Outcomes of personal conditions | no promise |  | Read: R13 lists condition outcomes and 16 bits of a keyed hash; R8 refuses a key that repeats a personal value of its transaction. Guessing against the key's hash is F066's argument. |
| J52 | Removed disks and volume snapshots | no promise |  | Read. Brief: "no node stores it within 10 minutes"; a disk that was taken out, or a volume snapshot, is no node's storage (promises W3), and no node can reach a snapshot of a key file. Destroying the keys of earlier disks would be possible but was not built; it would not cover snapshots. |
| J53 | Lost end of the ledger | no promise |  | Read. Two faults (both copies), beyond KS3 to KS5. Added to the manual's limits. |
| J54 | Lost registration of a backup | no promise | [F147](bugs/bug-f147-recover-forgets-backup.md) | Read. It needs the loss of two zones (outside B1) and an unmounted volume, twice. |
| J55 | Erasures after a dump or a salvage | no promise |  | Read. W3: dumps and salvage exports are files outside the nodes, and a salvaged cluster is a new one. |
| J56 | Copy on a lagging node | bug | [F1763](bugs/bug-f1763-copy-from-a-lagging-node-follows-purged-at.md) | Run on real processes: the canary was in personal-log after purged_at. Fixed. |
| J57 | A bucket abroad | no promise |  | Read. W25 and PT12: a bucket's location and replication cannot be checked with the five promised permissions. |
| J58 | Exhausting sequences or keys | no promise |  | Read: no promise ID limits a logged-in role's use of shared resources. The contract fixes one key space ('If one with that key committed through this region'), and a83b7af's manual gives every role nextval, so requiring a grant would break its programs. |
| J59 | Password guessing | no promise |  | Read: no promise ID has a rate limit or an audit log (stock PostgreSQL has neither by default); without security_dir a node refuses any address but loopback. |
| J60 | Overload | bug | [F780](bugs/bug-f780-catch-up-collapses.md) (fixed, apart from the throughput under overload) | Read. Throughput falls with the consumer's backlog (two causes now removed). The 10 s are a wait in the clients' pools beyond the budget of refusals, which docs/capacity.md states; not run at that scale. |
| J61 | A hot ledger account | no promise (not run) |  | Read. No promise ID gives a throughput, and the runs kept their invariants. journal/tails.md "Six regions on an idle machine" has later runs at 10,000 a second without a timeout. The cause of the slow run was not examined. |
| J62 | Growth of the ledger | bug | [F1722](bugs/bug-f1722-ledger-grows-without-bound.md) | Run (the case). Open. |
| J63 | Snapshot of a busy source | no promise |  | Read, not run. The limit is the bound that V1 asks for. It needs about 150,000 distinct changed rows a second on one node, behind the cursor; the transfer restarts by itself and ends once the rate falls, and durability rests on the log's majority. |
| J64 | Stalled executors past the retention | not reproduced, no verdict |  | Run: 36 seeds of the simulation StalledMirror, with added pauses of one or all nodes of the region or of the third region, or with its executors' reports dropped, for up to 9 s. All recovered. That does not prove the documented limit absent; no fix was tried and there is no case. |
| J65 | Memory beyond `memory_mib` | bug (global tables), rest no promise | [F1805](bugs/bug-f1805-global-tables-outgrow-memory.md) (fixed) | Run: global tables and their indexes were unbounded. Read: the other figures are within V3 (320 MiB may take 640; 1,444 is below the 1,536 for transactions near the limits), and unequal memory is against docs/capacity.md. Backups and a gained virtual node: not examined. |
| J66 | Large personal values in a write | bug | [F1800](bugs/bug-f1800-personal-value-grows-before-position.md), [F1801](bugs/bug-f1801-superseded-personal-values-unbounded.md) (fixed), [F1803](bugs/bug-f1803-kept-values-grow-before-position.md) (open) | Run on real processes: a copy racing a replacement killed nodes at 2 GiB; a plain DELETE of 2.5 GB of values peaked at 3,100 MiB. Writes that only read 2.5 GB by key or range stayed below 930 MiB (F086). |
| J67 | Logs in a long cut | no promise |  | Read. Two replicas down is beyond "any single-zone loss", and docs/capacity.md lists both as the exceptions that I8 allows. Clients' global writes in a cut stop at the bound of F085, which also bounds that part of the global log. |
| J68 | `COPY` or DDL in doubt | bug (DDL); lone COPY fixed earlier | [F1784](bugs/bug-f1784-ddl-in-doubt-waits-until-the-heal.md), [F944](bugs/bug-f944-copy-in-doubt-has-no-answer.md) | Run: CREATE TABLE in a fresh cut had no answer after 60 s. The lone COPY is in `TestWriteBesideCopyTimesOutInACut`. |
| J69 | A failed zone and a reboot | bug | [F146](bugs/bug-f146-rebooted-zone-stays-out.md) | Read. Same cause and same proof as F146 (`TestReleasedExclusionIsNoProof`): a rebooted disk cannot be shown to be current. |
| J70 | A feed that waits | bug | [F936](bugs/bug-f936-truncation-removes-another-homes-rows.md) | Read. An unread slot holds back the others after a truncation. A transaction in doubt must hold back its feed, to keep the order. |
| J71 | Deadlock of row and advisory locks | bug | [F945](bugs/bug-f945-row-and-advisory-deadlock.md) | Run. The bug's file has its state. |
| J72 | Two regions that both copy `world` | bug | [F1741](bugs/bug-f1741-restart-loses-claim-of-world.md) | Unit test only; fixed. |
| J73 | Three lagging replicas | not examined |  | Only read: inputs are dropped for a node only once both other replicas have checkpointed them, so it takes a lag of 256 MiB in all three zones at once. No reproduction was tried. |
| J74 | Round trips above 2 s | no promise |  | Read. The brief has "150 to 300 ms links"; the second case has two faults, and C7 covers only one cut link. |
| J75 | Token of a lost era | no promise |  | Read. It follows lost commits of the global log (outside B1), and O4 and O7 allow 55R01 for a token whose log cannot arrive. The procedure says to discard tokens. |
| J76 | Stalled volume during a restore | no promise | [F145](bugs/bug-f145-stalled-backup-volume.md) | Read. K6 bounds only backups. A restore waits, prints progress, goes on when the volume returns, and can be canceled. |
| J77 | Panics in the shard | 16 GiB: bug (F1802, fixed, read). Panics: no promise | [F1802](bugs/bug-f1802-limits-exceed-version-log.md) | Read. The two other panics of the shard assert invariants and no trigger is known; a replica must not continue from a half-changed state (package background says so). The gateway's background workers already run under background.Supervise. |
| J78 | Shared columns of a cut-off home | no promise |  | Read: B1 forbids acknowledging a write that is not durable 'inside its home jurisdiction', and the interface specification says 'A write that needs an unreachable home fails' (C1). No design satisfies B1 for that write; 'world' and domicile.defer are the means. |
| J79 | Statements without a home in a cut | bug (import); the rest no promise | [F1785](bugs/bug-f1785-import-needs-every-home.md) | Run: the import failed in a cut. A statement without a home needs every home's rows for B2, so C1 applies (read). |
| J80 | Locks held in a cut | no promise |  | Read: C6 (rows in doubt), Q13 (schema locks) and O11 (lease) state each. Deciding a transaction in doubt inside the cut would break B2 or A1. |
| J81 | Many `global` writes in a cut | bug | [F1804](bugs/bug-f1804-long-cut-stops-global-writes.md) (partly fixed) | Run on real processes (the case): breaks "Everything else keeps committing". |
| J82 | A cut between two regions | no promise |  | Read. C4 promises a settlement only to a majority. With two regions neither side can decide alone without risking a partly applied transaction (B4). |
| J83 | Restorable time in a cut | no promise |  | Read. PT7 promises it, and PT2 (a consistent prefix) requires it. |
| J84 | Backup of a busy cluster | bug | [F348](bugs/bug-f348-backup-during-large-erasure.md) | The two overflows now restart the backup (unit test). A lost personal value (read) fails the backup with XX001 and names the row, as RC5 says of any read, until it is overwritten or erased. |
| J85 | A long global transaction | no promise (not run) |  | Read. B6 is about a slow region, and SL2 promises only that it does not stop global writes. docs/capacity.md states the delay of a second; nothing is lost or refused. |
| J86 | Unexplained stalls | not examined |  | journal/slow-region.md failed to reproduce the 3.5 s; both need the separate machines. |
| J87 | Slots after a removal or `recover` | no promise |  | Read. CF7, G8 and PT8 promise this failure (55000, never a skip) after the move of all three replicas or a `recover`. |
| J88 | Dump after an erasure | bug | [F946](bugs/bug-f946-dump-of-erased-not-null-column.md) | Run. The bug's file has its state. |
| J89 | Key change after a backup | no promise | [F415](bugs/bug-f415-changed-key-across-take-over.md) | Read. KS11 and a83b7af's changelog state the 0A000. |
| J90 | Status after a rebuild | fixed earlier in its main part | [F128](bugs/bug-f128-status-past-retention.md) | Read. Every region keeps outcomes of `world` records (`TestWorldRecordsOutsideTheCopiedRangesKeepTheirStatus`). What remains gives 55000 as A9 allows for "a dropped outcome": a rebuild (three lost checkpoints), or an abort whose range every region has copied. |
| J91 | Tests on a starved host | no promise |  | Read. The host withheld 17 of 20 cores from all nodes for 16 s; 53000, 55R01 and 57P03 are the documented clean errors for that. |
| J92 | The checker's test on PostgreSQL | fault of the test |  | Run. PostgreSQL 15 commits such cycles: see [test-load.md](test-load.md#postgresqls-own-cycles). The changed test passed 300 runs, six of them with a confirmed cycle. |
| J93 | Tests that skip themselves | fault of the tests |  | The three tests no longer skip themselves. |
| J94 | A changed expectation of backups | no promise |  | Reviewed; the new expectation is right. The card gets an owner only together with a new value (otherwise 42501, run), so its backed-up value never was rider 1's, and the old "a;NULL" destroyed another subject's value (KS2). The 'both' answers follow a table swap, where KS6 requires 55000 (F011). |
| J95 | Helpers that repeat 55R01 | limit of the tests |  | `queryAvailable` logs each refusal that it repeats. It still does not fail, and `finalizeUpgrade` is unchanged. |
| J96 | One unexplained 40003 | not examined |  | The history was not kept. 40003 is the documented answer when an outcome is late, as on an overloaded machine, so it shows no broken promise by itself. |
| J97 | Deleted tests | fault of the journal |  | Each bug file names the renamed test, or marks it as removed and names the nearest current one. `TestNamedTestsExist` keeps that true. No old bug was brought back to try those successors. |
| J98 | Features outside the simulation | limit of the tests |  | [One test on real processes](mixed-features-test.md) mixes those features. The simulation still has none of them, and the replay in PostgreSQL fails with `-features migrations`, since the checker takes commit positions from tokens that now cover later DDL. |
| J99 | Gaps of the final check | limit of the checks |  | A tester ran six regions with TLS, the default deadline, a destroyed key and lost unsynced writes, and no promise was broken. The 3,000 seeds were not run. |
| J100 | `recover` or `salvage` during a move | bug | [F1700](bugs/bug-f1700-salvage-in-move-reads-rows-twice.md), [F1703](bugs/bug-f1703-recover-after-missed-move-stops-region.md) | Run. Salvage during a move was wrong (F1700), and so was recover after a missed move (F1703). `TestRecoverDuringAMoveOfBuckets` now recovers in each of three phases, and passed without a fix. The follower's notice of a commit was not examined. |
| J101 | Planted defects | no fault |  | Read. Every seed must pass without the defect, and one must fail with it in the expected way. A seed that fails otherwise only with the defect hides nothing. |
| J102 | Tests that force no order | fault of a test, open | [F310](bugs/bug-f310-quarantine-check-panic.md) | Run. With its fix removed, F310's test now passes, so that fix has no regression test. The gateway's reads have no seam for forcing the answer. F303 and F406 were not tried, and F348 is fixed. |
| J103 | Data beyond memory for 20 minutes | not examined |  | The 20-minute run was not repeated. |
| J104 | Two flakes of backups | fixed earlier |  | Read. `deleteIf` has retried ENOTEMPTY five times since 0a8a2107; no test forces it. The S3 server's death was not examined. |
