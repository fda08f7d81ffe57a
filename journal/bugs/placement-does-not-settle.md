# Placement did not settle on slow machines with noisy measurements

**Found by** a model, in a review of eased tests: a commit had lowered the modelled noise from 15% to 10%. At 15%, one shard moved back and forth
between two slow brokers every 20 s.

**Causes.**

1. Saturation ends when load leaves. The broker's short delay then suggested about twice the room that it had, so it got the same load back.
2. Four high samples in a row made a busy broker look stalled, and it lost most of its shards.

**Fix.** For 5 minutes after a broker has lost load with busy loops, their smoothed utilization bounds its capacity. The bound is not permanent,
because real loops fill their idle time with small batches. A stall with full loops and no waiting work must last 4 s instead of 2.

The figures are from the model of `CapacityPlacementTest`, with 15 to 36 brokers and five random sequences. No real machines were measured.

| Planner | Clusters of 40 with over 4 actions in the second and third minute | Actions in that time |
|---|---|---|
| Before | 9 | 94 |
| Before, without noise | 2 | 33 |
| With the bound | 3 | 54 |
| With both | 2 | 48 |

The remaining actions that were traced returned load to a slow broker late, or corrected one such return. Over 64 clusters, 5 missed the limit with the
bound alone and 2 with both. Granting only three quarters of the room gave 6 and 3. So the test can still miss its limit with another random sequence.

**Cost.** A broker that is starved of CPU is relieved 2 s later unless work waits, and a formerly saturated one may lead less for 5 minutes.

**Test.** `CapacityPlacementTest.placementSettlesUnderStrongNoise`
