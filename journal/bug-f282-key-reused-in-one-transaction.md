# F282: a key that one transaction reuses and frees loses a backed-up value (open)

- **Found by** the `loops` tester.
- **Symptom:** `ALTER TABLE` gives `c` a subject key, and a backup has its ownerless row 3. One transaction deletes that row, inserts row 3 for rider 1, and deletes or
  reassigns it. Erasing rider 1 gets no 55000, and a restore has NULL for the ownerless value. Three separate transactions keep it.
- **Cause:** By reading, `key_release.go` compares the two equal times with `<`.
- **Fix:** Not attempted.
- **Test:** None yet.
