# Side by side with PostgreSQL

`scripts/compare-postgres` with PostgreSQL 18.6 on an idle 32-core EPYC VM: 18 nodes against 108 servers, all measured and none
scaled. The runs are short and the data is small: the method asks for 200 riders for each transaction a second.

| | 7,000 a second, 60,000 riders, 15 s, `commit_delay` 4,000 (`dee48d2`) | 5,000 a second, 40,000 riders, 10 s, `commit_delay` 2,000 (`67aeb1f`) |
|---|---|---|
| Domicile, µs for a transaction and its reads | 1,935, 1,902, 1,909 | 2,453, 2,372, 2,421 |
| Its write p99, ms | 39, 43, 34 | 29, 29, 23 |
| Its read p99, ms | 21, 16, 14 | 15, 12, 10.2 |
| `READ COMMITTED`, µs | 2,674, 2,691, 2,783 | 3,183, 2,975, 2,982 |
| Its transactions a second | 6,451, 6,316, 5,977 | 4,712, 4,962, 4,850 |
| Its write p99, ms | 2,517, 3,179, 4,170 | 2,152, 1,233, 1,887 |
| `SERIALIZABLE`, µs | 7,324, 7,004, 7,439 | 9,139, 8,253, 9,297 |
| Its transactions a second | 2,666, 2,762, 2,573 | 2,001, 2,181, 1,942 |
| Printed ratio | 1.38, 1.41, 1.46 | 1.30, 1.25, 1.23 |
| Ratio if PostgreSQL's missing writes were free | 1.27, 1.28, 1.24 | 1.22, 1.24, 1.20 |

The target of twice PostgreSQL's throughput per core is missed, and neither system met the latency limits. The standbys were at most
26 ms behind, and the invariants held.

PostgreSQL served the reads but not all writes, which inflates its figure; the last row bounds that. The likely cause, which I did not
confirm, is the busiest city's ledger: its lock is held through `commit_delay` and the synchronous standby's flush, and the small pools
then fill with its waiters. Halving the delay and lowering the rate did not end it. A delay of 0 was tried only once, with two regions
on a loaded machine, where `READ COMMITTED` took 4,205 µs against 3,195 with 4,000.

Domicile's CPU rose only from 12.1 to 13.4 cores between the two rates, so most of it is a fixed cost at these rates.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### PostgreSQL

`--postgres` loads `postgres_shim.sql` (`tools/workload/postgres_shim.sql`) first and fits the pools to
`max_connections`. All gateways must be one database; for one primary per region, run one bench per region.
`--postmaster-pid` measures those processes and their children, so list the standbys too.

```sh
domicile bench --postgres --gateway eu=postgres://postgres@127.0.0.1:5432/rides \
    --isolation read-committed --postmaster-pid "$(head -1 "$PGDATA/postmaster.pid")" --rate 5000
```

### Side by side

```sh
scripts/compare-postgres --rate 5000 --riders 100000 --duration 60
```

This runs the reference workload without cross-border transactions on Domicile, and then on PostgreSQL as `SERIALIZABLE` and as
`READ COMMITTED`. It prints the server CPU time for a transaction and its reads, and the ratio to the faster level. It fails if an
invariant does, and marks a row whose copies fall behind. A row below the offered rate still pays for nearly all reads, so its figure is
too high: lower `--rate`. `--postgres-bin` is the directory of `initdb`, by default Debian's newest.

| Subject | PostgreSQL's side |
|---|---|
| Copies | Each region has a primary and 17 standbys, 108 servers in all, with every process counted. A commit waits for the primary and one of two standbys. `--regions` with fewer regions gives both systems three copies for each |
| Durability | `fsync` and `synchronous_commit` are on |
| Group commit | `commit_delay` is 4,000 µs, close to Domicile's interval between batches. `--commit-delay` changes it |
| Reads | Go to the primary, since Domicile's are fresh |
| In its favor | Its links have no delay, its data fits in `shared_buffers`, and no checkpoint falls into the run. Domicile takes one every 10 s |
| Space | About 0.1 GB of disk for each 1,000 riders, and 8 GB besides |
