# F186: an array inside a binary record arrived as text

- **Found by** the `applications` tester.
- **Symptom:** psycopg's binary mode gave `(7, '{100,250}')` for `(7, [100, 250])`.
- **Cause:** A record does not keep the types of its fields, nor an array that of its elements.
- **Fix:** The array gets the type of its first element that is not NULL, or else `text[]`. Integers are still labeled `bigint`, as the SQL reference now says.
- **Test:** `TestArrayInABinaryRecordIsAnArray`.
- **Cost:** None.
