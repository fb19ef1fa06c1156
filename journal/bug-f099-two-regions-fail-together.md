# F099: if two of five regions fail together, the majority's rows stay in doubt (open)

- **Found by** the `known` tester.
- **Symptom:** br and jp stopped during a transaction between eu and br. Its row in eu gave 55P03 although the other three committed together.
- **Cause:** A fence needs reports from all other witnesses. Certification by a majority would change the commit rule.
- **Fix:** Not attempted.
- **Test:** the expected failure `F099` in `knownissues`.
