# F2140: after `recover`, one region repeats the values that another drew after a lost `RESTART`

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the last fixes to recovery.
- **Symptom:** The lost commits restarted a sequence at 1,000,001, and us drew five values. After `recover eu,us`, eu drew the same five.
- **Cause,** from reading the code: each region skips only the draws in its own chain of the backup. The lost counter divided its ranges among the regions differently from the surviving one, so the draws of us lie in a range of eu.
- **Test:** The expected failure `F2140`.
