# F1445: one slow node delayed a third of its region's deferred calls

- **Status:** Fixed.
- **Found by** the tester of the core.
- **Symptom:** With 300 ms of delay on a node without clients, 6,000 calls took 10.6 s instead of 1 s.
- **Cause:** Another zone took a share only if its oldest entry had not changed for 2 s.
- **Fix** and **cost:** Those of [F1444](bug-f1444-slow-node-paces-schema-work.md). Only the next zone takes the share.
- **Test:** `TestOneZoneTakesOverTheShareOfASlowNode`.
