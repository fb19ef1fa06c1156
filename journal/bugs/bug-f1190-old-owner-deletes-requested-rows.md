# F1190: an old owner deleted dropped rows that the new owner could still request

- **Status:** Fixed.
- **Found** by reading the code for F822. It was not tried on real processes.
- **Symptom:** A table is dropped just after a switch, and the new owner restarts before it has checkpointed the handoff. It copies the rows again, gets none, and replays the transactions between the switch and the drop on an empty table.
- **Cause:** The old owner went only by its own pending transactions, and has none after the switch.
- **Fix:** In phase Switched, an old owner retains a relation that was dropped after the switch. Once its early deletion starts, it retains only the spans that the new owners report.
- **Cost:** Such a relation is deleted up to a minute later, or two fifths of the purge deadline.
- **Test:** `TestOldOwnerKeepsDroppedRowsWhileTheNewOwnerMayRequestThem`.
