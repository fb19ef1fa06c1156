# F190: a former holder's global write committed after its lock had passed on

- **Found by:** the `records` tester.
- **Symptom:** A `global` row changed while another session held the lock, and the write was acknowledged.
- **Cause:** A lease leaves 6 s for records in flight, and a global record lasts 8 s or more.
- **Fix:** A hold expires only after a fence for it in the global log. Each global record of a holder, including its `setval`, fails behind that fence. A longer lease was rejected, since the global log accepts records by its leader's clock.
- **Test:** `TestGlobalRecordFailsBehindTheFenceOfItsHold`. The tester's script needs the fault of F187. With that fix reverted, it fails without this one and holds with it.
- **Cost:** The expiry of a lock takes one global write longer.
