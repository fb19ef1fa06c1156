# F1583: `COPY` refused lines that end with CR

- **Status:** Fixed.
- **Found by** a tester, as a lead.
- **Symptom:** 22P04 for input that PostgreSQL loads.
- **Cause:** The decoder knew only LF and CRLF.
- **Fix:** If the first line ends with CR alone, all must. LF and CRLF may still be mixed, which PostgreSQL refuses.
- **Test:** `TestFirstLineDecidesWhetherCarriageReturnEndsALine`.
