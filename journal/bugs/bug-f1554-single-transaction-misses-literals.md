# F1554: `--single-transaction` misses some personal literals of routines

- **Status:** Open, as a further form of [F940](bug-f940-unchecked-body-leaks-a-literal.md). No fix was attempted.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** A literal reached every region if its statement also called an unknown function, or if a dump of Domicile had been edited to make its column personal.
- **Cause:** The compilation stops at the first error, which the check ignores. `isLoadingOwnDump` does not compare the tables' markers.
- **Test:** The known issue `F940` shows another form.
