# F855: a hung consumer keeps its slot while rows are written

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** A replacement got 55006 until the socket's buffers were full.
- **Cause:** Each fragment that was copied to the output buffer restarted the timeout.
- **Fix:** Only a status update restarts it, or progress of a write that had found the buffers full.
- **Test:** `TestSentDataDoesNotRestartTheClientTimeout`.
