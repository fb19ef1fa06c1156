# F1124: `domicile import` turns CRLF in a quoted field into LF

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** In a file with CRLF endings, the stored text differed from that of `COPY`.
- **Cause:** The reader assumed that such a file had been converted as a whole.
- **Fix:** A quoted field keeps its bytes. The digest of a chunk still covers the converted text, so an import that an earlier release began resumes.
- **What remains:** In a file whose lines end with CR alone, which RFC 4180 does not allow, each line break in a field becomes LF.
- **Tests:** `TestLineBreaksInQuotesAreKept` and `TestDigestIgnoresAConversionOfAllLineEndings`.
