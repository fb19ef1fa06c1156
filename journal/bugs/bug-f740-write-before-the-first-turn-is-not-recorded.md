# F740: the change log misses a write that precedes the first turn after a restart

- **Status:** Fixed. No release had it.
- **Found by** 1 of 120 simulation seeds with change logs and crashes. The first 16 seeds, and 25 of other scenarios, had passed.
- **Symptom:** A node's log claimed a range of positions, and lacked a change in it. A slot or a continuous backup that read from that node would have skipped it.
- **Cause:** Only a home's turn started its recorder. `Restore` can decide an abort, and a pause of the homes runs that command before any turn. The adds that had waited behind the aborted
  transaction were then written without a recorder.
- **Fix:** `runUnlessStopped`, through which every step of a home passes, updates the recorder first.
- **Test:** `TestWriteBeforeTheFirstTurnIsRecorded`.
