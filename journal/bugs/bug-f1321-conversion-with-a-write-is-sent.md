# F1321: a conversion is sent as updates if its transaction uses the table

- **Status:** Open. It is the remainder of F1123. [F1392](bug-f1392-second-alteration-sends-updates.md) has further forms.
- **Found by** the author of the fixes of the change feed.
- **Symptom:** A subscriber that runs the same conversion afterwards converts the values twice. One that runs it first ends equal.
- **Cause:** The conversion and the transaction's own writes, or a volatile default, are one change of each row, which cannot be omitted. A fix needs the change log that [F1122](bug-f1122-outbox-row-is-never-sent.md) needs.
- **Test:** The expected-failure case F1321.
