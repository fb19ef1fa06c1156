# F1780: two transactions were told that they held one row

- **Status:** Fixed.
- **Found by** the tester of the documents (J21).
- **Symptom:** With the link between two zones cut, or a gateway isolated, two workers got the same row from `FOR UPDATE SKIP LOCKED`. One got 40001 only at its commit.
- **Cause:** After 1.5 s without an answer from the leader, a statement continued as if it had its locks. The messages of row locks also took no detour.
- **Fix:** The statement keeps waiting. It gets 55R01 once the gateway's home is unreachable, or after another 5 s. From cluster version 5 on, those messages take the detour through the third zone.
- **Not changed:** Rows of other homes, rows beyond 4,096 and plain writes take no lock, and the lock of a gateway that is silent for 3 s expires.
- **Cost:** Until the upgrade is finalized, a gateway without a direct link to the leader gets 55R01 for a locking statement.
- **Test:** `TestIsolatedGatewayGrantsNoRowLock` and `TestRowLocksTakeTheDetourAroundACutLinkBetweenZones`.
