# F1436: a dump of PostgreSQL sends a repeated name abroad

- **Status:** Fixed.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A dump of PostgreSQL loads a table whose shared column copies a one-word name that is personal here. The name reaches every region.
- **Cause:** `isLoadingDump` assumes that all regions have stored the dump's shared words, which holds only for a dump of Domicile. It reopens F939 for such loads.
- **Fix:** A dump of Domicile names its origin in its `search_path`, the only setting of a dump that the server chooses: `domicile_dump`, and for each table a digest of the names of its personal columns. The gateway omits the check for repeated values only for an insertion into tables with unchanged digests, by a role that may disclose. A dump of PostgreSQL has an empty path, and gets the whole check. The path `public`, which the dumps of earlier versions set, still skips single words for such a role. A replay checks nothing, so only the path of a dump depends on cluster version 5.
- **Cost:** A dump of PostgreSQL gets 42501 if a shared column repeats a one-word name in its first `INSERT`, or in all rows of a `COPY`. An edited dump of an earlier version, or one whose path is edited to `public`, still passes single words.
- **Tests:** `TestOnlyUnchangedTablesOfADumpSkipTheCheckForRepeatedValues`, and `TestLoadOfADumpSharesOnlyWhatWasShared`, which searches the files and the links.
