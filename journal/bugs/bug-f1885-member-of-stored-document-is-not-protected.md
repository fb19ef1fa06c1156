# F1885: the check for repeated values misses a member of a stored personal document

- **Status:** Fixed for a document that a statement or its view builds and converts to `text`. Open for a stored one. It is what remains of F1467.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** A block read a `personal.jsonb` column, or a built document that was cast to `text`, and stored one of its members in a shared column. It committed.
- **Cause:** Only strings that equal a resolved personal string are remembered, and only from results of type `json` or `jsonb`.
- **Fix:** A statement that converts a personal document to text notes the strings that it resolves too, and `Reveal` looks for them in each text that starts like a document. Only the gateway does this, so it needs no gate.
- **What remains:** A stored document does not say which of its members are personal. Two blocks can read `{"email": "a@example.com"}` and write that address to a shared column, where it is a rider's in one and a merchant's in the other.
  Their statements and data are the same, and the second commits in `a83b7af`. So refusing the first breaks a program that works. A conversion to text inside a routine is missed too, as are `r::text` of a whole row and `array[document::text]`, which do not start like a document.
- **Tests:** `TestValueThatWasReadInsideADocumentIsPersonal`, and the expected failure `F1885`.
