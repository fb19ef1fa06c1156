# F1802: on a large node, the bounds on versions exceeded the address space of their log

- **Status:** Fixed.
- **Found by** the review of the documents, from reading. It was not shown on real processes.
- **Symptom:** With `memory_mib` above about 34 GiB, an open snapshot beside writes of about 270 MB a second to one home would end the process with a panic.
- **Cause:** A home's version log addresses 16 GiB, and its cache was limited to 8 GiB. The bounds on history and on unsaved writes were shares of the unlimited figure.
- **Fix:** They are shares of the limited one.
- **Cost:** Snapshots keep at most 4 GiB of versions on a node.
- **Test:** `TestDefaultLimitsFitTheVersionLogOfOneHome`.
