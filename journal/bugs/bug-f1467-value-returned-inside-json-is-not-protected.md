# F1467: the check for repeated values misses a personal value that a block has read inside JSON

- **Status:** Open. No fix was built.
- **Found by** the tester of clients and SQL.
- **Symptom:** A block read `json_build_object('email', email)`, and stored that address in a shared column. It committed. With `SELECT email` it gets 42501.
- **Cause:** `Reveal` remembers the returned document, which is one text. Personal values are searched inside shared ones, and never the reverse.
- **Considered:** Taking each member of the document as personal. A document also has shared members, such as a trip's UUID, so the next statement that uses one would get a false 42501.
- **Possible fix:** Take only the members that equal a value which the statement has resolved.
- **Test:** The expected failure `F1467`.
