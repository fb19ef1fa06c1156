# F2200: behind a pooler, another client's write claims an idempotency key

- **Status:** Fixed from cluster version 6 on.
- **Found by** a tester who used PgBouncer in transaction mode.
- **Symptom:** Client A sent `SET domicile.idempotency_key`, and the write of client B claimed the key. A's payment then got the 23505 that means success, although it never ran.
- **Cause:** A claim recorded only the key and the role.
- **Fix:** It also has three keyed hashes: of the text of the first write, of that write with its shared arguments, and of all writes. A request whose known hashes differ gets 22023. That error never becomes 40003, whose ID would be that of the other request.
  The key of the hashes is the client's, which no node stores. Personal arguments and the inputs of hashes are left out. If a shared argument repeats a personal value, the claim keeps only the hash of the text.
- **Why three:** An interactive resend must be refused at its first write, which could otherwise fail on the effects of the original. A resend whose original has dropped a name does not compile, so nothing says which of its arguments are personal.
- **Rejected:** Ignoring the arguments if both requests set the key inside their transactions. That would keep 23505 for a resend that computes a new timestamp, but a key that an application reuses by mistake would again report success.
- **Limits,** which the manual states: Requests that differ only in personal arguments, or only after the first write of an interactive resend, count as the same. A plain `SET` can also miss its own write, so the manual shows only `SET LOCAL`.
- **Other settings:** Through PgBouncer with one server connection, a plain `SET domicile.read_mode = 'stale'` reached the next client. `SET LOCAL` of the mode and of the token did not, and `COMMIT; SHOW domicile.session_token` returned the token of the write.
- **Test:** `TestKeyOfAnotherRequestReportsNoSuccess`. The tests that probed a key with an unrelated write now expect 22023, or resend the real request.
