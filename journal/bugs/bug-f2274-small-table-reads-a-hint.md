# F2274: an EXISTS on a small table reads up to 8,192 rows of a large one

- **Status:** Open, from cluster version 6. No fix was attempted. It is the remainder of [F2265](bug-f2265-exists-reads-a-large-range.md).
- **Cause:** A scan computes the spans of all its candidates before it probes any, so it reads the hint before it knows that its own table is small.
- **Test:** The expected failure `F2274`.
