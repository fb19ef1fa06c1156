# Holders and one key store

This replaces the mechanism of [erasure-identity.md](erasure-identity.md). [holder-rows.md](holder-rows.md) covers the SQL side.

## The problem

Release `74db538` wrote plaintext backups, each with its own ledger, and zeroed erased values in place. To know which rows of which backup
an erasure meant, it inferred the subject from table names, keys and times, and compared backups with each other at each restore and take-over.

Its known issues listed 12 ways in which that removed another subject's values from a backup, and 7 in which an erased value stayed. Each fix had
added a kind of record (key releases, lost keys, former owners, compared backups), and each new kind had new gaps. The cause was common to all:
entering a person again and reusing their key are the same statements, so no rule over the statements can separate them.

## Options

| Option | Result |
|---|---|
| Keep fixing the inference | Rejected: F389, F394, F395 and F398 to F400 were all found after earlier fixes of it |
| An erasure means every holder of the key | Loses another subject's values: the model finds it with seed 13 |
| An erasure means the last holder | Keeps the values of a person who was entered again: seed 13 |
| Identify each insertion, and ask if backups have several | Chosen |
| Zero values in each backup, by holder ID | Needs to read every backup to list a key's holders, and misses a backup that is absent or unreadable |
| One secret for each holder, in one store for all backups | Chosen: one small file lists the holders, and one write erases a holder everywhere |

The price of the last row is a new way to lose data, and backups that `grep` cannot search.

## Decisions while building it

- **One repository for each lineage, not each directory.** The earlier release let unrelated clusters share a directory. With one owner for the directory, the second could never have converted its backups.
- **Two copies by default.** An optional second copy would leave the default one corrupt file away from losing every backup. The default copy shares the volume, so it protects only against damaged files. The ledger is copied too, because a lost batch blocks every restore.
- **An absent copy is never created again automatically.** It may be unmounted, and would then keep secrets after `purged_at`. The operator creates the empty directory.
- **A list of backup numbers in each entry, not the first and last.** After a take-over from an older backup, two holders of a key alternate, so ranges overlap and `'backups:...'` would select both. A list also tells a lost secret from a later one.
- **The ledger identifies an erasure by the key of its row, not its position.** A backup contains pending rows, and a restore gives them new positions. Recording one again would destroy its holder's later values.
- **A backup gets its epoch before its position.** Otherwise a recovery's late raise of the epoch would order the backup after an erasure that followed its snapshot.
- **A former owner may take over again.** A drill that takes over by mistake would otherwise fence the production cluster for good.
- **Erasures wait for a running backup's registration.** The alternative was to record at once and fail the backup if it then registers another holder. That never delays an erasure, but one reused key would fail hours of work, and a conversion cannot fail.

## Wrong guesses

- I let an explicit answer spare every holder that it omits, and thought that the wait in `RecordErasures` covered running backups. Seed 1314 of the model showed a caller who answered a list
  from which a running backup's holder was still missing. The erasure was acknowledged and that backup kept the value. Now no list is offered during a registration.
- I first took the whole key of the pending row as the erasure's ID. Review found that the purge moves a drill's row to another relation, so that the next successor would have recorded it again.
- I first recorded an erasure once, and only delayed its acknowledgement until a late subject key was applied. The re-encryption can register further holders, so the ledger now decides again, with the first stamp.
- A keyring with a prepared reader for each of the 4,096 shards made the model about 30 times slower (143 s for 200 histories).
- The first oracle required nothing of the successor's own rows. It needed 3,406 histories to find a take-over that asks no question. With that requirement it needs fewer than 100.

## Evidence

`internal/server/backup/repository` runs the model on the real SQL engine, catalog and repository. The test stands in for the nodes: it takes their steps, and keeps secrets in place of ciphertext.
It adds key-prefix children, deferred calls, recoveries, kills and damaged files to the original model. It has no late subject keys and no conversion, which have tests of their own in `internal/server/backup`.

20,000 histories of 100 steps passed, with 127,503 acknowledged erasures, 10,888 refusals, 118,885 backups, 18,264 take-overs, 15,546 recoveries, 48,865 kills and 28,980 damaged files. It finds each of 17 planted defects.
They are planted in the steps around the real code, not in its source.

The same package kills a writer at each of its steps, stalls one at each step while others overtake it, fills each volume at each write, and damages each file in four ways in one copy and in both.

## Found after the merge

An independent test on real processes found all but the last two of these. The model found none: it never changes a key or a link, and it stands in for the nodes.

| ID | Cause | Fix |
|---|---|---|
| F450 | A card's key may change, and backups had it under the old one. A shift of keys in one transaction even kept the other card's holder | I first listed the earlier IDs in the new key's holder row, since the manual allowed the change. Five more paths then missed them (F415, F461). The change now gets 0A000 once the cluster has had a backup |
| F452 | A take-over repeated an erasure along the successor's subject keys only | The erasure lists the tables that it reached, and the take-over asks if it cannot reach one. Listing the rows instead would erase one that the successor has given to another owner |
| F454 | A former owner that took over again resent each repetition whose question gave 40003 | A repetition is acknowledged despite its question |
| F455 | A running node never read the ledger again, and so completed backups that no new process could restore | Each backup reads it again |
| F457 | After `backup_mirror_dirs` was set, the former second copy kept its secrets | Writes are refused until it has moved |
| F459 | An interrupted backup blocked the next one for a minute | The next one abandons it |
| F460 | A superseded cluster erased a key that it had never had, and took over again. The erasure then selected the other cluster's only holder. I had seen this and judged it minor; the model lets only drills take over | Every erasure that is recorded during a take-over selects only the holders that it names |
| F471 | A recovery lost acknowledged erasures that the ledger had, and later backups held their values | The nodes list those whose rows are absent as pending. My first fix erased them, and so lost values that clients wrote right after the recovery (F474) |
| F416 | A drill's purge covered an erasure that the take-over then found undecided, and gave it `purged_at` | Reopening gives the row another key |
| F417 | Undecided erasures were exceptions in the purge point, which holds 1,024 | Each node tracks them by key. That delays `purged_at` by up to one more pass |

## What no design can fix

- **F010.** A deferred erasure must be in the ledger before it commits, because nobody waits for its acknowledgement. The log and the ledger cannot commit together, so if the region's disks are lost in between,
  no surviving byte tells whether it committed. Either default is wrong in one of the two cases. The entry now destroys no secret, the restore lists it, and `--ignore-tentative-erasures` returns the values.
- **F147.** After a recovery has lost a sequence's reservations, only the backups know them. A node that cannot read those can draw such a key again. The new row is a new holder, so its erasure asks, and the backup keeps the other subject's values.
- **Both copies of a shard are destroyed.** Those secrets exist nowhere else, by design. The restore refuses before it changes anything, and names the file.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### A drill or a successor

| The restored cluster | Its erasures |
|---|---|
| Has not, and the earlier cluster still runs | Get `purged_at`, and reach the backups only if it takes over later |
| Has not, and the earlier cluster does not run | Stay pending on `backup:NAME`, and reach the backups with the take-over. `domicile backup delete NAME --force` makes a drill forget a backup, and leaves its files |

A take-over has three steps. If it is interrupted, run it again: the cluster takes no backup until it has completed.

1. It makes this cluster the owner. From then on, the earlier cluster cannot take or delete backups, and its erasures commit but get 40003. If the take-over was a mistake, run the command on that cluster.
2. It repeats the erasures that the earlier cluster has made since the restore. The same holder is erased whole, including its newer values.
3. It applies this cluster's own erasures to the backups, for the holders that they named.

The command lists each erasure for whose key it finds another holder, here or in a backup. That erasure stays pending, on `take-over` or `backup:NAME`, until you say whom it means.
It also lists each erasure that followed a subject key which this cluster lacks. Declare that key, and erase the subject again. To do without the key, erase those rows yourself and answer `'holders:'`.

### Reused keys

**`domicile.erase` means the key's last holder in this cluster. If a backup has another unerased holder of the key, in that table or a related one, the call gets 55000 and changes nothing.**
If the cluster knows no holder, the call means the only one that backups have in that table. The error lists each holder with its ID, table and backups. Say whom you mean:

| `CALL domicile.erase_reused_key('riders', 'eu', 42, holder)` | Erases |
|---|---|
| `'former'` | The other holder, in the backups. It gets 55000 if there are several |
| `'holders:ID,ID'` | Exactly those holders, in the cluster and in the backups. The list may be empty |
| `'backups:monday,tuesday'` | The holders that those backups have, in every backup, and not in the cluster. The list may be empty |

If the repository is unreachable before the commit, or a running backup adds a holder meanwhile, the call erases the last holder and gets 40003. Its erasure then stays pending on `backup:NAME`,
without `acknowledged_at` and `purged_at`, until you call `domicile.erase_reused_key` for that key or delete those backups. One answer ends all open questions about the key.
