# F066: a lock's key reached every region before its value was used as personal

- **Found by:** the `known` tester.
- **Symptom:** A phone number that was first used as a lock's key was found abroad.
- **Cause:** The key was the row's key in home `world`.
- **Fix:** Partial. The gateway logs 128 bits of the key's SHA-256 hash, so the bytes no longer leave. A key from a small set, such as a phone number, can still be found by trying all. That cannot be closed: every region must recognize equal keys, so every region can test a guess, and a shorter hash would make different keys exclude each other.
- **Tried and failed** (`7cc2d93`): With 16 bits, about 150,000 numbers of 10 digits share a name. But the keys 0 to 999 then have only 990 names, so unrelated locks block each other.
- **Test:** `TestAcquisitionLogsNoPlainKey`.
- **Cost:** None.

## Why no fix is possible

A lock excludes the holders of the same key in every region. So a client abroad can test a guess with `pg_try_advisory_lock` while the lock is held, whatever the logs contain.
A keyed hash does not help with the logs either: every gateway must compute the name of any key, so every region has the secret, or can ask whoever has it. Locks that
stay in one region would hide the key, but two regions could then hold one lock, which migration tools rely on never happening. And the database cannot know
that a number is personal before any statement has used it so. The row stays listed, as a limit that applications must know.
