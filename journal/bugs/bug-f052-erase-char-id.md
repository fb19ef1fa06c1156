# An erasure with a `char(n)` ID erased nothing

- **Found by** the `privacy` tester.
- **Symptom:** it got `purged_at`, and the value stayed.
- **Cause:** the ID was converted through its output text, which keeps the padding.
- **Fix:** the ID takes the implicit cast to the key's type, or a narrowing cast that loses nothing. A text key refuses any other type (42804), since `007` has become `7` before the call sees it.
- **Test:** `TestSubjectIDSelectsTheKeyThatEqualsIt`, and `TestVersion2ConvertsTheSubjectIDThroughText` for logged programs.
- **Cost:** a caller that passes a number or a `uuid` for a text key must cast it.
