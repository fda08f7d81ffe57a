# `OutageFloodTest` needs a machine with spare CPU time

**Found by** CI on a loaded machine: the small client got "the broker does not lead shard 10" until its timeout.

**Cause.** The flood is cheap for its sender, so it kept its rate while other processes took two thirds of the broker's CPU time. That broker's loops then ran 0.7 to 1.2 s late, about an election timeout.
It is one of the shard's two running voters, so neither it nor the other could keep the leadership until the flood ended. Waiting for a slow voter's flush did not change that.

**An attempt that was reverted.** Commit e20b88ce slowed the flood by the broker's wait for a core. A model tester counted 52 to 85 rounds on contended cores instead of 696 to 987.
The test had shown a real outage, and that change lowered its load in exactly that condition. So the test is as it was, and can still fail on a machine that is this busy.

| Brokers on four cores of a loaded machine | The test | With that attempt |
|---|---|---|
| Beside four busy loops | Failed 2 of 2 | Passed 1 of 1 |
| Beside eight | [Failed 2 of 2](test-counted-on-a-fair-interpreter-lock.md) | Passed 1 of 1 |

**Rejected.** Longer election timeouts for the test's brokers, which would change the test on an idle machine too.

**Open.** A flood can stop a shard if it hits one of the two running brokers, and that broker has a third of its CPU time. The shard recovers when the flood ends.
`StarvedHostScenarioTest.shardOfTwoServesIfOneBrokersLoopsAreASecondLate` shows it with delayed loops instead of a flood, and is expected to fail.
