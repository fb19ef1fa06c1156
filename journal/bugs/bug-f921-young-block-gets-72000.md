# F921: a block that is a second old gets 72000 after a row lock

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** The previous holder had written a `global` table before its block, and no homed row in it. The next holder's statement after `FOR UPDATE` got 72000.
- **Cause:** The advance adds the difference of two `Position.Time` values to `startedAt`, and a global position has the time 0. By the code, the opposite order yields a block that never expires.
- **Fix:** The start time of the block only moves forward, and never past the clock.
- **Test:** `TestSnapshotAdvancesAfterARowLock`.
