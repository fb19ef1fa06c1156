# F048: a personal value from gen_random_uuid() or random() crossed the border

**Symptom.** A known gap, which the `known` tester reproduced. The UUID's bytes were on the link between regions, and `random()` could be computed from the
logged seed.

**Cause.** These functions were always shared. Their result became personal through a computation, and the memo publishes a computation's shared inputs.

**Fix.** The type check makes such a call personal when it flows into or meets a personal value, as it does for a parameter. The gateway draws it from
`crypto/rand`, and the memo holds only its number and reference. A routine is compiled apart from its callers, so the shared result of one that draws gets 42501
there.

**Tests.** `TestPersonalRandomValueDoesNotFollowFromTheProgram`, `TestSharedRandomValueCannotBecomePersonal`.

**Cost.** Three forms are now refused: one draw stored in both a shared and a personal column, an aggregate of draws that flows into a personal value in a
write, and such a routine until its result is declared personal. Values that earlier releases drew remain computable from other regions' logs.
