# F1784: DDL in doubt waited until the heal

- **Status:** Fixed.
- **Found by** the tester of the documents (J68).
- **Symptom:** DDL that was submitted just as its region was cut off got no answer until the heal.
- **Cause:** DDL has no deadline, and the bound of [F164](bug-f164-commit-timeout-after-copy.md) on a commit in doubt excluded it. The wait for the publication of a staged change had no bound either.
- **Fix:** Both end with 40003 once a needed log has been unreachable for `statement_timeout`.
- **Cost:** A migration that would have outlasted a longer cut now gets 40003. `statement_timeout = 0` keeps the old behavior.
- **Test:** `TestDDLInDoubtTimesOutInACut`.
