# A broker whose reads alone were slow kept its leaderships

**Found by** a model tester on b70990d2, with three broker processes.

**Symptom.** With 0.3 s per disk read on one broker, a third of 120,000 messages in eight shards was still waiting after a minute. That broker's shards were `BLOCKED`, its state was `up`, and it received more leaderships.

**Cause.** A heartbeat reported only stalled reads, and each slow read that completed renewed [the grace period](slow-reads-move-leaderships.md) in which none counts as stalled.

**Fix.** A heartbeat says whether a batch of point reads has been pending for 1 s, just now or in the last 10 minutes. After 5 s of such reads, the controller marks the broker as slow, unless another broker has had
any in those 10 minutes or runs another release. If all disks are slow, the next leader's reads therefore end the moves. Release 0.5.1 ignores the new field.
The tester's case then took 20, 21 and 28 s, and its control 21 s. With the delay on all three brokers and eight busy shards, none of these changed its leader in a run of 100 s, which committed 58 messages; 0.5.1 committed 8.

**Options that failed.**

- The first version also moved the controller. With slow reads on all simulated brokers, its successor was still loading the metadata after 8 s. The controller now stays.
- Adding the age of reads to the broker's delay was rejected without a run. An idle broker reads nothing, so the median would stay low, and one busy shard would move every 35 s among equally slow disks.

**Cost.** If all disks are slow or busy but only one broker reads, its leaderships can move away and back once in 10 minutes.

**Limits.** These follow from the rule, and were not run.

- A broker without leaderships reads nothing, so it can get some again after 30 s, and lose them about 6 s after their reads become slow.
- It keeps them if only its scans are slow, if another broker has had a slow read in the last 10 minutes, or during an upgrade.

**Tests.** `SlowReadScenarioTest`, and `SlowBrokerDetectorTest.slowReadsCountOnlyIfAllOtherBrokersReportNormalOnes`.
