# F966: JSON paths and ordered-set aggregates ignore statement_timeout

- **Status:** Fixed. The steps count from cluster version 5.
- **Found by** the stress tester.
- **Symptom:** `jsonb_path_exists`, `#>` on `json` and `mode()` ran for over 20 s with a timeout of 2 s.
- **Cause:** The interrupt was polled only after a call, and two of them reported no steps.
- **Fix:** Each accessor, step of a path and comparison of large values charges steps and polls, as in F965.
  So do the comparisons of `ORDER BY`, if one row's keys are over 16 times as costly as the mean.
- **Not changed:** Other sorts poll only before and after, and take at most a logarithmic factor longer than their charged input.
- **Test:** `TestWorkWithinACallPollsTheInterrupt`, `TestWorkWithinACallIsChargedFromVersion5`, `TestSortChargesForOneLargeKeyFromVersion5`.
