# F1364: `pg_restore --jobs` does not load data subjects or the tables of a publication

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the fixes to restores.
- **Symptom:** It exits 1, and leaves the subject's tables empty, and sometimes a publication without tables.
- **Cause:** A parallel restore truncates each new table before its `COPY`, which the subject link in `CREATE TABLE` forbids. The dump also seems to lack the dependency of a publication's table on the publication.
- **Test:** The known issue `F1364`.
