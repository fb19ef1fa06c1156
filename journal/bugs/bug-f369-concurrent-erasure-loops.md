# F369: two concurrent loops of erasures stalled all regions

- **Found by** the `applications` tester. bd2cc5f has it too.
- **Symptom:** Two clients each erased 20,000 subjects in a `DO` block, and got 40003. Writes to an unrelated table stalled for 20 s, and failed in another region too.
- **Cause:** For each of its spans and keys, the later transaction visited every span of the earlier one. The fix of F324 skipped only its own. The search for a sweep was linear too.
- **Fix:** The list of span writers consists of sorted runs, and both searches use binary search in each. The loops take 3.4 and 4.7 s, and unrelated writes at most 0.3 s.
- **Test:** `TestSpanWriterSearchSkipsDistantSpansOfAnEarlierTransaction`. `TestSpanWriterSearchEqualsLinearSearch` compares the results with those of a linear search for 1,000 seeds.
- **Cost:** Up to three key comparisons to install a written span. A search is still linear in the number of pending transactions that write spans of the relation.
