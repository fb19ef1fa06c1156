# F097: garbage in `personal/CHECKPOINT` kept a node from starting

**Found by** the `storage` tester.

**Symptom.** The node exited at every start with "unsupported format version", where any other damaged file leads to a snapshot.

**Cause.** The file has no checksum, and any two numbers other than 1 counted as another release's version.

**Fix.** Only one number up to 255, with an equal or absent copy, is a version. Anything else is damage.

**Test.** `TestGarbageInTheStampIsNoOtherVersion`.

**Cost.** None.
