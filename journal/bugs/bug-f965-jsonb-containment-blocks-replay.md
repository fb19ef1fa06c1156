# F965: @> on large jsonb arrays is quadratic, and blocks a replay

- **Status:** Fixed from cluster version 5. A gateway obeys timeouts and cancellations at once.
- **Found by** the stress tester.
- **Symptom:** A replay of `@>` on two arrays of 100,000 objects ran for many minutes on every node, and kept a restarted region down.
- **Cause:** A call was charged for the sizes of its arguments, after it had returned.
- **Fix:** A function charges steps while it works, through `builtin.Meter`, and fails with the budget or the interrupt. A costly call on constants is not folded. `?|` and `?&` use a set of keys. Numbers in documents are compared without parsing.
  The same product hid in `= ANY`, `IN`, `LIKE ANY`, `array_position`, `array_remove` and the containment of arrays, which parse one large operand for each comparison. They charge too. Their sort is our own, since the comparisons of Go's may change with its release.
- **Cost:** These calls take more steps, so a write that spends seconds in them can get 54000. The replay of a record before version 5 is still unbounded, because `a83b7af` completes it.
- **Test:** `TestReplayAbortsWithinACall`, `TestWorkWithinACallIsChargedFromVersion5`, `TestCostlyCallOnConstantsIsLeftToRunTime`. `TestEveryFunctionChargesForLargeArguments` compares the allocations of each registered function with its steps. It cannot count work that allocates nothing, and omits casts and plain aggregates.
