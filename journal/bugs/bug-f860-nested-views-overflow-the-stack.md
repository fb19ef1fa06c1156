# F860: nested views and a recursive routine overflow the stack

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** A function that called itself through 60 deeply nested views ended the gateway. As a deferred call it ended one node after another.
- **Cause:** That of F985. Compilation recursed without a bound too, through views and routines, and a trigger's `RETURN CASE` took one frame for each branch.
- **Fix:** F985's limit, which needs no finalization at a gateway. From cluster version 5, binding stops at 10,000 levels across all views and routines, and a plan at 100,000. Before, binding continues on a new goroutine, because gateways and replays share compilations. The branches are a loop.
- **Cost:** A stored view or routine past those limits gets 54000 after the finalization. It can still be dropped.
- **Test:** `TestGatewayRefusesDeepRecursion`, `TestRecursionThroughLoopsAndTriggersIsBounded`, `TestDeepCompilationIsRefusedFromVersion5`, `TestDeepPlanIsRefusedFromVersion5`, `TestBranchesOfATriggerResultTakeNoStack`.
