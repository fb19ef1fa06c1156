# F927: a snapshot that cannot advance because of a cut gives 40001

- **Status:** Open.
- **Found by** the tester of client histories.
- **Symptom:** A block had read a home that was then cut off, and locked a local row that had changed. It got 40001 instead of 55R01, so clients retry at once.
- **Cause:** `tryRepeatCallsAt` returns only a boolean. By the code, 55P03, 53200 and 72000 are lost in the same way.
- **Possible fix:** Return the error of the repeated call.
- **Test:** The expected failure `F927`.
