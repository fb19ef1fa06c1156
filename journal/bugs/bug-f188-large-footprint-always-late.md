# F188: a cross-border statement with many keys was late at every attempt

- **Found by** the `applications` tester.
- **Symptom:** A `DELETE` of another home's rows with 50 MB of keys got 57014 or 40003 after 60 s, without a fault.
- **Cause:** The position allowed for the transfer of the program and the personal section, but not of the footprint (`exec/executor/submitter.go`).
- **Fix:** It allows for the whole record. That `DELETE` now commits at its first attempt.
- **Test:** `TestCrossBorderPositionAllowsForTheTransferOfKeys`. The simulated network has no bandwidth, and on real processes the result depends on their speed.
- **Cost:** A cross-border commit takes 40 ms longer for each MiB of keys.
