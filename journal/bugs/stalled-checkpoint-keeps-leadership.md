# A leader whose checkpoint hung kept its shards

**Found by** the `leads` tester, a model.

**Symptom.** Writes of table files blocked on one of three brokers, while its log worked. After about 200 MB it refused every send with
`OVERLOADED`, stayed the leader, was healthy, and passed `/readyz`.

**Cause.** Every detector of a bad disk watched the write-ahead log. Refusing sends kept the buffers below the level at which the log stalls too.

**Fix.** `CheckpointScheduler` measures for how long sends have been refused for the running checkpoint. Every 5 s of that, the loops transfer their
leaderships, without the controller. It also counts as flush delay, so the controller marks the broker as slow and gives it no leadership back.
`/readyz` fails above 20 s of flush delay. A full disk does not count, since consumers must reach the brokers to free it.

The checkpoint's age alone was not used: a long checkpoint is normal while sends are accepted.

**The first fix was incomplete.** Another model tester sent 4 KB messages. Flow control cut them from 1,000 to 40 per second, so the refusals
did not start within 240 s, and the status stayed healthy. The stall now counts from a pressure of 2/3, where about 4 MiB/s are admitted.
A pressure of 1/2 was not chosen: by estimate, a merely overloaded disk keeps that for 5 s.
The tester's case then passed with HTTP and Java producers and heaps of 512 MiB, 4 GiB and 16 GiB.

**Cost.** If every broker is that far behind, leaderships move every 5 s without a gain.

**Test.** `StalledCheckpointTest`

With every store limited to 4 MB/s and overloaded, the lower threshold caused 233 elections in 120 s instead of 27, and 7% fewer sends (one run each).
