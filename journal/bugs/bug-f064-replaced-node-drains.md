# F064: with a long `connection_drain_s`, a replaced node kept erased values and failed its clients

**Found by** the `operator` tester.

**Symptom.** With 1,800 s and one busy connection, the move committed after 60 s. The client got 40003 and then 55R01, and the node kept an erased value past the
deadline.

**Cause.** A suspension used the whole `connection_drain_s`, and a drain checked only at its start whether the node was superseded. Files are deleted after the drain.

**Fix.** A suspended node keeps busy connections for at most 5 s, also if SIGTERM began the drain. Every drain ends once the node is superseded.

**Test.** `TestReplacedNodeEndsALongDrain`.

**Cost.** A pool that relies on a long drain gets 57P01 when its node is replaced. Stopping the node with SIGTERM first avoids that.
