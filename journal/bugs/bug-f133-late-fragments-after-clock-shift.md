# F133: two regions committed nothing together for 2 s

**Found by** a sweep of simulation seeds: 912249 of `TestSlowGlobalLeaderDelaysNoReadmission`, on `bd2cc5f`.

**Cause.** The slow leader had handed over 4 s earlier, and was not the cause. Two clock faults moved the median clock of region 0 forward by 23 ms, and a second later that of region 2 back by 29 ms.
A gateway reserves positions by the upper quartile of 16 probes, which follows a shift only after five probes, or 1 s. So 49 of 67 fragments arrived late.

**Fix.** A stall raises a probe's arrival time and its round trip alike, and a shift raises only the first. The part of the newest arrival time that its round trip does not explain now counts at once.
The seed passes on `bd2cc5f` with this rule enabled only from the first shift on, which keeps its schedule until then.

**Test.** `TestOneSampleShowsAShiftOfTheClocksButNotAStall`.

**Cost.** None. Fragments are still late until the first probe after a shift returns.
