# F859: a consumer under backpressure gets 57014

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** A consumer that stopped reading for over 60 s lost its slot, although it sent status updates.
- **Cause:** The connection read them only between blocking writes.
- **Fix:** Its writes do not block, and it reads while it waits for space.
- **Test:** `TestStreamReadsStatusUpdatesWhileItsWriteWaits`.
