# F771: a read outlasts `statement_timeout`

- **Status:** Open. The cause has not been investigated.
- **Found by** the [final check](../final-check.md), in one of 560 simulation seeds on `54501f17`.
- **Symptom:** While a mirror was without a quorum past the retention, a `fresh` range read of home `br` succeeded after 10.21 s. Its timeout was 10 s, and the simulation
  allows 90 ms more. The run ends at that violation, and it reported no wrong result.
- **Replay:** `go test ./internal/test/sim -run MirrorWithoutAQuorum -first-seed 800177 -long-cut-seeds 1`
- **Other seeds:** 802730 of that test also took 10.21 s, so the excess is probably one fixed wait. Seed 802335 of `TestSlowMachinesMatchSerialExecution` took 100 ms with a timeout of 1 ms, which may have another cause.
- **Test:** The expected failure `F771` runs the first seed.
