# F1143: `recover` waits for a new node that is not a member

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** While a replacement machine ran, every command waited a minute for it and exited 1, so the region stayed down.
- **Cause:** The command waited for every node to have the newest placement, which a node receives only as a member. It also required a node that a pending change removed during the verification.
- **Fix:** A node without a virtual node in the newest placement need not have that placement, be ready, or answer after the resumption. The first attempt omitted the readiness, so the verification failed instead.
- **Test:** `TestInventoryAwaitsNoNodeOutsideThePlacement`.
