# `OutageFloodTest` needed a machine with spare CPU time

**Found by** CI on a loaded machine: the small client got "the broker does not lead shard 10" until its timeout.

**Cause.** The flood is cheap for its sender, so it kept its rate while other processes took two thirds of the broker's CPU time. That broker's loops then ran 0.7 to 1.2 s late, about an election timeout.
It is one of the shard's two running voters, so neither it nor the other could keep the leadership until the flood ended. Waiting for a slow voter's flush did not change that.

**Fix.** `CpuContention` reads how long the broker's threads wait for a core, and what the hypervisor steals. From a slowdown of 2, the pause between the flood's rounds grows with its square.
Below that the flood is as before, and no assertion or timeout has changed.

| Brokers on four cores of a loaded machine | Before | After |
|---|---|---|
| Beside four busy loops | Failed 2 of 2 | Passed 1 of 1 |
| Beside eight | [Failed 2 of 2](test-counted-on-a-fair-interpreter-lock.md) | Passed 1 of 1 |

**Rejected.** Longer election timeouts for the test's brokers, which would change the test on an idle machine too.

**Still true of the product.** A flood can stop a shard if it hits one of the two running brokers, and that broker has a third of its CPU time. The shard recovers when the flood ends.
`StarvedHostScenarioTest.shardOfTwoServesIfOneBrokersLoopsAreASecondLate` shows it with delayed loops instead of a flood, and is expected to fail.
