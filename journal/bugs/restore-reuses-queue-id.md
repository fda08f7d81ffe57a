# After a restore, a new queue got the ID of a lost one

**Found by** a model tester.

**Symptom.** All disks were restored from copies that preceded a queue. The next queue got its ID, so the lost queue's running Java
worker committed the new queue's messages, and its producer sent there.

**Cause.** Queue IDs come from a counter in the controller, clients cache them, and no request carries the name.

**Options.** The last two were built.

| Option | Assessment |
|---|---|
| A hash of the name beside each ID | It changes every packed request, and adds a check for each message. |
| Clients look names up again after a reconnection | Requests that are being retried already contain their IDs. |
| Never issue a number ahead of the clock | It allows one creation per second, and a finer clock uses up the 31 bits within years. |
| A new leader's first queue number follows the wall clock | Failed. An ID repeated if the clock was set back, and for N seconds after a leader had created N queues at once. |
| A new leader skips a random count of numbers | Chosen. The skipped numbers are recorded, or shards would delete the queues that only the controller has lost. |

**What remains.** No allocation can be certain: two leaders that start from the same copy at the same clock differ only in their random values.
A skip has 0.26 to 2.1 million numbers, so it passes those that the copy's own leader went on to issue. If a later leader created L lost queues and
N new ones follow, an ID repeats with a probability of about (L + N) / 1.8 million. That now also holds with a correct clock, which used to be certain without a burst.
Skips shrink with the unused numbers: the probability doubles after every 1,200 leaders that create a queue.

An attempt made the skips 64 times as long. None of the test's 500 restores then repeated an ID, but only because each starts from a new cluster.
By calculation, a repeat is more likely than now after about 120 leaders that create a queue, and the numbers are nearly used up after 460. It was dropped.

Another model tester found that a Java producer kept a lost ID if the restore brought back an older queue of that name, so each send took 600 ms.
It now drops that cache entry: `LostQueueIdScenarioTest.producerReturnsToTheLowerIdOfARestoredQueue`.

**Cost.** A new field in the cluster record. Skips use up queue numbers.

**Tests.** In `QueueCatalogTest`: `restoredControllerNeitherReusesNorDeletesTheIdOfALostQueue`,
`restoredControllerReusesNoIdAfterABurstOfCreations` and `restoredControllerReusesNoIdWithTheClockSetBack`.
`QueueNumbersTest.restoredLeaderNeverRepeatsANumberOfALostLeader` is expected to fail: with 10,000 lost and 10,000 new queues, 7 of 500 restores repeat an ID.
