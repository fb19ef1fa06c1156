# F038: an import stored altered values

**Found by** the `clients` tester.

| Symptom | Cause | Fix |
|---|---|---|
| Undecodable bytes became U+FFFD | The decoders replace them silently | U+FFFD is refused in a file that is not UTF-8 |
| `310124` became 2031-01-24, and `{01/02/2024}` January 2 | Any four digits counted as a year, and arrays were not checked | Five or six digits are refused, in array elements too |
| A quoted CRLF stayed in a last row without a line ending | That row counted as ending with LF | It takes the ending of the row before |
| A too long `varchar(n)` failed after other chunks had committed | Type modifiers were not loaded | They are validated |

**Tests.** `TestUndecodableBytesAreRefused`, `TestOnlyDatesThatStartWithTheirYearAreValid`, `TestLineBreaksInQuotesAreKept`, `TestImportIsExactWhenItsFileOrTableChanges`.

**Cost.** A UTF-16 file that really holds U+FFFD must be converted to UTF-8. The error says so.
