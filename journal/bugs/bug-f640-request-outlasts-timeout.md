# F640: a statement outlasted its `statement_timeout`

- **Symptom:** On a gateway that was cut off, a statement with a timeout of 50 ms failed after 205 ms.
- **Cause:** A session checked its deadline only between requests to other nodes. A read index round ends after 200 ms, a read after 500 ms and a status round after 750 ms. The admission queue, the wait after a cancel request and the [reservation of a key](bug-f042-key-global-and-homed.md) ignored the deadline too. The simulation allowed an excess of 1 s.
- **Fix:** Each of these waits ends at the deadline. A session that abandons a request takes a new slot for its answers, so a late one reaches no later statement. Only a call with less than a second left starts a timer, since every request ends by then.
- **Test:** `TestWaitForAnotherNodeEndsAtStatementTimeout`. The simulation now allows only its own scheduling delays, 90 ms.
