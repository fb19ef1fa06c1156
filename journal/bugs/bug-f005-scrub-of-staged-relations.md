# The purge emptied the live values of an unpublished migration

- **Found by** the `storage` tester.
- **Symptom:** with two replicas down, a migration built a personal index or filled a new table. All three logs then held empty values, and the returning nodes lost them.
- **Cause:** the scrub takes a value for dead if no row refers to it, and listed the relations of the visible catalog only. A staged change writes rows of relations that exist only in `Stage.Next`.
- **Fix:** `ListRelationsWithReferences` lists the relations of both catalogs. The scrub from a checkpoint reads all keys of the home, and was not affected. This fix does not restore values that are already lost.
- **Test:** `TestRelationsOfAStagedChangeMayHaveReferences`.
- **Cost:** none.
- **Values already lost:** the `erasure` tester showed that a copy from another region and a backup spread a damaged zone's empty values. [bug-f004-lost-values.md](bug-f004-lost-values.md) has the fix and its tests.
