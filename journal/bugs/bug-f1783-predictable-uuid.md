# F1783: `gen_random_uuid()` followed from 64 bits

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the documents (J49).
- **Symptom:** A shared UUID followed from the seed and the start time of its transaction. So one token of a bulk insert, or a result of `random()`, determined all others.
- **Cause:** It was the plain output of a generator that is not cryptographic.
- **Fix:** The gateway draws 128 bits from the operating system for each transaction, and a UUID is SHA-256 of that key and the former output. A flag in the program says that it has the key. `random()` is unchanged, and is no secret in PostgreSQL either.
- **Limit:** Whoever can read a log can compute the values, but can also read the shared column.
- **Cost:** 16 bytes in each logged program, and one call of `crypto/rand` for each transaction. Neither was measured.
- **Test:** `TestUUIDDoesNotFollowFromSeedAndStartTime`. It supplies the key itself, and passes if the gateway draws none.
