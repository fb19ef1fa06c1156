# A repeated personal value went abroad inside JSON, after "ref:", or if it was long

**Found by.** The `privacy` tester.

**Symptom.** A transaction stored an e-mail address as personal, and in a shared outbox row after `\n` or with `\u` escapes. It
committed.

**Cause.** The search saw serialized JSON, in which an escape joins the next word. It exempted every text that starts with `ref:`,
and skipped values of over 128 letters and digits.

**Fix.** Each text is also searched with its JSON escapes decoded. Only a valid reference is exempt. Long values are found by
their ends and then compared whole: matching only a prefix would refuse texts that share a template. Values are also found in
scripts without spaces, and in `bytea` that is not UTF-8. Later the escapes of URLs and HTML were added, since `ada%40example.com` passed too.
The `expressions` tester found that JSON inside a URL still passed, since each decoder ran once. They now run up to three times in turn.
A result of `current_setting` is always logged, so one that repeats a value gets 42501.

**Test.** `TestEmbeddedPersonalValueIsNotStoredAsShared` and `repeated_spelling_test.go` in `sql`.

**Cost.** A text is searched again for each kind of escape in it. With a long personal value, each letter of the shared texts costs a map
lookup.
