# F945: a deadlock of a row lock and an advisory lock is not detected

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** Two blocks that took them in opposite orders waited until `statement_timeout`. PostgreSQL gives 40P01.
- **Cause:** The packages `rowlock` and `advisorylock` each have their own graph of waits.
- **Possible fix:** Register the waits for advisory locks in the region's table of row locks too.
- **Test:** The expected failure `F945`.
