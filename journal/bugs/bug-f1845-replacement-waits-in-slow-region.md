# F1845: the replacement of a running node waits while its region is very slow

- **Status:** Open. It came with the fix of F195, which stays, since that bug stopped the global writes of all regions.
- **Found by** the tester of the fixes to recovery, as a lead.
- **Symptom:** With 1.5 s added to the links of br, in a cluster with TLS, a replacement there did not finish in 120 s. Before that fix it took 20 s.
- **Cause:** By reading: an exchange with a foreign voter exceeds its 3 s, so the region counts as cut off.
- **Considered:** A longer timeout must change on both ends of the exchange, and must stay below the 15 s of a move's reservation. It was not tried.
- **Test:** The expected failure `F1845`.
