# F1031: `pg_stat_statements` merged statements with an apostrophe or a dollar sign in a quoted name

- **Status:** Fixed.
- **Found by** the tester of the console.
- **Symptom:** Two queries of a table `"driver's log"` shared one row, whose text ended inside that name.
- **Cause:** `RedactText` took those characters for the start of a literal.
- **Fix:** It skips quoted names. The canonical text has no comments, so each double quote before the first literal delimits a name. All `DO` blocks still share one row.
- **Test:** `TestRedactTextKeepsQuotedNamesAndNoLiteral`.
