# F173: resuming a paused region stalls the others' global writes (open)

- **Found by** the `histories` tester.
- **Symptom:** After br had been paused for 20 s, global writes in eu and us got 40003 for about 30 s.
- **Cause:** `receiveClockReply` accepts replies of any age, so one era is scheduled `maxEraLead` ahead, and every later one follows it.
- **Fix:** Not attempted.
- **Test:** the expected failure `F173` in `knownissues`.
