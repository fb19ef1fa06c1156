# The margin of a cross-border position

## Problem

On 48 machines with stolen CPU time, 10 to 12% of every gateway's cross-border attempts were late, and each cost a second wide-area round trip. On one quiet machine it is 0.4%.
A position allowed for the upper quartile of 16 probes plus 5 ms. That share is what a jitter with a mean of 9 ms gives.

## Options

| Option | Verdict |
|---|---|
| A larger constant margin | Quiet clusters would pay it, and the nearest regions are already within 7 ms of their limit |
| A margin from the gateway's own late attempts | Not built. A gateway with few cross-border writes learns too slowly |
| The leader seals further behind its clock while fragments are late | Not built. One noisy gateway would delay every other's commits |
| The upper quartile plus 1.5 interquartile ranges | Tried. Samples of two leaders, as after a handover, look like the widest jitter |
| **The upper quartile plus twice its distance to the second highest sample, at most 30 ms** | Chosen. One stall still moves nothing. The round trips must show the spread too, or a shift of a clock would count twice |

In `TestArrivalAllowsForJitter`, with an exponential jitter of 10 ms, 5.8% of the records are late instead of 14.8%. That saves about 30 ms on average, for at most as much more margin, and usually half. The p99 still has a second attempt.
