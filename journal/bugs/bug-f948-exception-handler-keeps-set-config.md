# F948: an exception handler does not undo `set_config`

- **Status:** Fixed.
- **Found by** the tester of admitted limits.
- **Symptom:** The session kept the time zone of a block that had failed, and a later row got the wrong date.
- **Cause:** The gateway saved the settings only for a whole attempt.
- **Fix:** From cluster version 5 on, a handler that follows calls of `set_config` in its block makes one more gateway call, which undoes them. It is buffered, rewound and verified like them.
- **Test:** `TestSetConfigAppliesAtOnce`, `TestSetConfigChangesItsStatementFromClusterVersion5`.
