# F099: if two of five regions fail together, the majority's rows stay in doubt (open)

- **Found by** the `known` tester.
- **Symptom:** br and jp stopped during a transaction between eu and br. Its row in eu gave 55P03 although the other three committed together.
- **Cause:** One witness certifies a log, so a fence needs the reports of all of them.
- **Fix:** Built and not merged. It settles those rows, but breaks two latency limits, as any such rule must.
- **Test:** the expected failure `F099` in `knownissues`.

It stays out for good. It would trade a wait after two simultaneous region failures for a delay whenever one region is slow, and for refusals between two
regions that are cut off together. Both break a promise too, and the first takes only one ordinary fault.

## Why every rule is slower

A transaction executes on its homes' logs through its position. If br acknowledges one while only one other region has br's log that far, and both then fail,
the majority may not abort it and cannot execute it. So, after the position, a home must wait for its second nearest region instead of its nearest.
With Zalenta's round trips, before any processing time:

| Case | Lowest possible latency | Limit |
|---|---|---|
| br writes br and us | 75 + 200 = 275 ms, instead of 225 | The benchmark's is 265 ms |
| br writes br and in, while eu is slow | 150 + 270 = 420 ms, against 350 with a healthy eu. Now both are 300 | `TestSlowRegionDelaysNoOtherWork` allows a rise of 10% |

## The rule that was built

- A view has a quorum: the size of the largest minority, and at least 1. With a quorum of 1, so up to four regions, the rule is the present one.
- A home is certified by a quorum of certificates, or of reports. With one report, the model blocks when that reporter fails next.
- A fence closes once fewer witnesses than a quorum are unreported or first reported more than a quorum has reached.
- Removed regions stay witnesses. Otherwise the model blocks.
- A new proposal installs the first view with the higher quorum, so old logs keep their outcomes. Cross-border writes wait for it: seed 105 cut two regions before it.
- Witnesses send certificates straight to the gateway's region. The mean delay on the links is then 278 ms instead of 254, and 361 without this.

The model has no disagreement and no blocked state with two regions cut off, for one home with one partition: 3,415,375 states with five regions, and 4,755,409 with six.
It catches eight planted defects. With real processes, four of six regions committed on all their rows 3.3 and 3.4 s after the other two were cut off.

## Its costs, from five regions up

| Cost | Measured |
|---|---|
| Median cross-border commit: mean of 30 pairs of regions, two runs on a busy machine | 335 and 337 ms, against 289 and 300 on `bd2cc5f` |
| Rise of the cross-border p99 while eu is 800 ms slower, simulation seeds 0 and 2 | 10.2% and 16.5%, so that test fails |
| Two regions that are cut off together | They get 55R01 for each other's rows, which the present rule lets them commit |
