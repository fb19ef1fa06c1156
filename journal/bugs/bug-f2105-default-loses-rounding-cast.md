# F2105: the catalog shows `int DEFAULT 2.5::int` as `2.5`

- **Status:** Fixed. No release had it.
- **Found by** the tester of clients and SQL.
- **Symptom:** The catalog showed a constant that is not the stored value, 3.
- **Cause:** The fix of F1945 omitted every cast of a constant to its column's type.
- **Fix:** A cast to an integer type stays if its constant has a fraction or an exponent.
- **Test:** The suite `definitions` in `difftest`.
