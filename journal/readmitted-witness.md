# A readmitted region as a witness

## Problem

In seed 207425 of `TestMajoritySettlesWhileARegionIsCutOff`, region 0 was cut off for 1.3 s. Its removal was appended 0.26 s after the heal, and region 1 was cut off
0.28 s after that. Regions 0 and 2 readmitted 0 and removed 1 within 2 s. But the records tagged with the view of 1 and 2 needed a certificate of home 2 from
region 1, the only other member. They stayed in doubt on the majority side until the heal. The model knew this state, and accepted it as a limit.

## Options

| Option | Why not |
|---|---|
| The scenario waits for a proposal's lifetime before the next cut | One region returning as another fails is a real fault, and only one region is cut off at a time |
| Any region's certificate counts | A fence closes without that region's report. The model's mutant `outsider` disagrees |
| **A readmission adds its region to the witnesses of all earlier views** | Chosen |

A fence awaits the reports of the witnesses at the time that it opens, and only their certificates count from then on. The mutant `latewitness`, without the latter,
disagrees, and `membersonly`, the old rule, blocks. The model now has no blocked state and no disagreement, with three regions or with four (85,954,436 states).

The new readmission is another kind of proposal, because it changes when a fence closes, and old logs must keep their outcomes.
With only this change, the seed's longest time in doubt is 2.3 s.
