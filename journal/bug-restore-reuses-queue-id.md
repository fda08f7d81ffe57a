# After a restore, a new queue got the ID of a lost one

**Found by** a model tester.

**Symptom.** All disks were restored from copies that preceded a queue. The next queue got its ID, so the lost queue's running Java
worker committed the new queue's messages, and its producer sent there.

**Cause.** Queue IDs come from a counter in the controller, clients cache them, and no request carries the name.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| A hash of the name beside each ID | It changes every packed request, and adds a check for each message. |
| Clients look names up again after a reconnection | Requests that are being retried already contain their IDs. |
| A new leader's first queue number follows the wall clock | Chosen. The skipped numbers are recorded, or shards would delete the queues that only the controller has lost. |

**What remains.** An ID repeats if the clock is set back, or if the lost numbers were ahead of it: for N seconds after a leader other than
the first created N queues at once.

Another model tester found that a Java producer kept a lost ID if the restore brought back an older queue of that name, so each send took 600 ms.
It now drops that cache entry: `LostQueueIdScenarioTest.producerReturnsToTheLowerIdOfARestoredQueue`.

**Cost.** A new field in the cluster record. The clock uses up queue numbers, of which a quarter is kept out of its reach.

**Test.** `QueueCatalogTest.restoredControllerNeitherReusesNorDeletesTheIdOfALostQueue`.
`restoredControllerReusesNoIdAfterABurstOfCreations` and `restoredControllerReusesNoIdWithTheClockSetBack` are expected to fail.
