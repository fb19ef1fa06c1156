# F1652: updates between the drop and the addition of a unique constraint are sent in key order

- **Status:** Open. No fix has been attempted.
- **Found by** the tester of the later fixes to the change feed.
- **Symptom:** A subscriber with that constraint stopped with 23505.
- **Cause:** Only the maintenance of an existing unique index marks a transaction as ordered. Dropping or creating one could do so too.
- **Test:** The expected failure `F1652`.
