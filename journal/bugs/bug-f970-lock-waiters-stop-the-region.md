# F970: thousands of waiters for one row lock stop the region

- **Status:** Fixed.
- **Found by** the tester of stress.
- **Symptom:** Every statement of the region got 55R01 for 22 s.
- **Cause:** The search for a deadlock was quadratic in a queue, and so was a release. Both ran on the goroutine that reads the leader's Raft messages, and nothing bounded the queue.
- **Fix:** A search is skipped if nobody waits for the requester, and otherwise examines each claim once for each strength. A release examines no waiter behind a blocked one of at most its strength. The messages go through a bounded inbox to a goroutine of their own. From cluster version 5 on, the 1,025th waiter of a row gets 53000.
- **Cost:** A hand-over between goroutines for each message about row locks.
- **Test:** `TestWorkOfARequestIsLinearInTheQueue`, `TestFullQueueRefusesWaitersFromClusterVersion5`, `TestBlockedInboxDropsMessagesAndDelaysNoSender`.
