# F383: the status of an erasure returned to `pending`

- **Status:** Fixed.
- **Found by:** the `histories` tester.
- **Symptom:** A backup existed. An erasure of an eu subject through us got 40003, and then the status `committed`. After eu was cut off, the same session got `pending`.
- **Cause:** Every call asked the home to record the erasure in its backups again, and reported no answer as `pending`.
- **Fix:** Before a gateway first answers `committed`, it stores that in its own home, as the claim of an idempotency key that no client can have. Every gateway looks for such a claim in all homes first. Without one, a silent home gives 55R01.
- **Tried first:** A cache of 4,096 confirmations in each gateway. Other gateways and restarted ones still answered `pending` once a backup was unreachable.
- **Limit:** Another region knows the claim only once that log arrives, as with any write. The claim lasts 24 hours.
- **Cost:** One local write for the first `committed`, which thus needs two zones of the asking region. An erasure that was never recorded gets 55R01 in a cut, instead of `pending`.
- **Test:** `TestCommittedErasureIsNotPendingInACut`.
