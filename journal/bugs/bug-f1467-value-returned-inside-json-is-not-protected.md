# F1467: the check for repeated values misses a personal value that a block has read inside JSON

- **Status:** Fixed for a document that the statement builds. [F1885](bug-f1885-member-of-stored-document-is-not-protected.md) has the rest.
- **Found by** the tester of clients and SQL.
- **Symptom:** A block read `json_build_object('email', email)`, and stored that address in a shared column. It committed. With `SELECT email` it gets 42501.
- **Cause:** `Reveal` remembers the returned document, which is one text. Personal values are searched inside shared ones, and never the reverse.
- **Considered:** Taking each member of the document as personal. A document also has shared members, such as a trip's UUID, so the next statement that uses one would get a false 42501.
- **Fix:** A statement that returns a personal document notes a hash of each personal string that it resolves. `Reveal` then also remembers the document's strings that have such a hash. Only the gateway does this, so it needs no gate.
- **Limits:** A number inside a document is not remembered, nor is a value inside a longer string or an array.
- **Test:** `TestValueThatWasReadInsideADocumentIsPersonal`.
