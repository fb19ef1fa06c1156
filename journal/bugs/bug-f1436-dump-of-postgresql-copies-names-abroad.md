# F1436: a dump of PostgreSQL sends a repeated name abroad

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A dump of PostgreSQL loads a table whose shared column copies a one-word name that is personal here. The name reaches every region.
- **Cause:** `isLoadingDump` assumes that all regions have stored the dump's shared words, which holds only for a dump of Domicile. It reopens F939 for such loads.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
