# Case rules and character classes

**Problem.** Text had locale `C`, so `'JOÃO' ILIKE 'joão'` was false and Django's `iexact` missed riders. Go's `unicode` package has the
data, but its version follows the Go release (15.0 in Go 1.26), and two builds that disagree on one letter would diverge at replay.

| Option | Why not, or cost |
|---|---|
| Package `unicode` or `x/text/cases` | Both select their tables by the Go release |
| A new regular expression engine | 600 lines or more to replace a library |
| **Generated tables of Unicode 16.0, and patterns rewritten to explicit ranges** | 124 KB of source |

The generator reads the Unicode Character Database, and the test compares with digests from PostgreSQL 18.6, so the two sources are
independent. All 1,114,111 code points agree in `lower`, `upper`, `initcap`, 14 classes, `\D`, `\S`, `\W`, `\y` and two case-insensitive
brackets, and each cased letter as a pattern matches the same letters.

- Package `regexp` folds case with Go's tables, so no flag reaches it. It also turns a class of two cases back into a flagged literal. A NUL in each class, which no text holds, prevents that.
- `\w` has about 760 ranges. A text that is all ASCII uses a second compilation without the others, so it costs what it did before.
- RE2's `\b` is ASCII only. For other text the matcher that already divided matches among groups does the search.
- PostgreSQL matches a pattern letter against its lowercase and uppercase only, so `'ς' ~* 'σ'` and even `'ǅ' ~* 'ǅ'` are false. We do the same.
- `COLLATE "C"` had been accepted and ignored, which was right only while it was the default. It now selects the ASCII rules.

**Stored definitions.** A `CHECK` such as `name = lower(name)` changes its meaning. A flag on each old constraint could have kept it, but then
one text would have two meanings, and a dump would lose the flag. So definitions take the new rules. No index held an expression, and a restore
evaluates no `CHECK`, so no stored row becomes unreadable.

**What still uses Go's tables.** Keywords, units and zone names go through `strings.ToLower` and are compared with ASCII. A test pins the four
other characters that map to ASCII, and the white space. The search for repeated personal values runs only at the gateway. In a program before
version 4, an escaped letter outside ASCII in a case-insensitive pattern (`\é`) is folded by package `regexp`. Unicode's case pairs are
stable, so that could differ only for a letter that gets its other case after Unicode 15.
