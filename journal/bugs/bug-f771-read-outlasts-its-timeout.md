# F771: a read outlasts `statement_timeout`

- **Status:** Fixed. Both causes were in the simulation.
- **Found by** the [final check](../final-check.md), in one of 560 simulation seeds on `54501f17`.
- **Symptom:** While a mirror was without a quorum past the retention, a `fresh` range read of home `br` succeeded after 10.21 s. Its timeout was 10 s, and the simulation
  allows 90 ms more. The run ends at that violation, and it reported no wrong result.
- **Replay:** `go test ./internal/test/sim -run MirrorWithoutAQuorum -first-seed 800177 -long-cut-seeds 1`
- **Other seeds:** 802730 of that test also took 10.21 s, so the excess is probably one fixed wait. Seed 802335 of `TestSlowMachinesMatchSerialExecution` took 100 ms with a timeout of 1 ms, which may have another cause.
- **Cause:** In the first two seeds, a cancel request arrived during a direct read, which was then declined after 0.21 s. Package `pgwire` returns 57014 there, but the simulated connection went on to `Execute`, which starts a
  new timeout. In the third, the simulation had stopped the process for 80 ms after the deadline, and counted that against the gateway.
- **Fix:** The simulated connection stops at a cancel request too, and the check omits the time after the deadline in which the process was stopped. On `9e9ad85`, the three seeds fail without those changes and pass with them.
- **Other waits:** The review found two that ignored the deadline. The read of an advisory lock's row had its own 10 s, and a draw that waited for another session's reservation checked it every 100 ms. Neither has a test.
