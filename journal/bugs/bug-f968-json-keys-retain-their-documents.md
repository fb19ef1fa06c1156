# F968: each key or element of a set function retains its whole document

- **Status:** Fixed.
- **Found by** the stress tester.
- **Symptom:** 8,000 short keys of computed documents held 3 GiB, without 53200.
- **Cause:** The rows were substrings of the argument, and were charged their own lengths. Only scalar functions copied a small result out of a large argument.
- **Fix:** Set-returning functions and array subscripts follow that rule too.
- **Cost:** One copy of each such value, if its argument has at least 4 KiB.
- **Test:** `TestPartOfAValueDoesNotRetainIt`.
