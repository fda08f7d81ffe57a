# A saturated link deposes leaders that have a majority

**Open.** [A patch](saturated-link-deposes-leaders.patch) shortens most outages. It is not applied, because it has had neither an independent test nor 20,000 seeds, and one of its three runs still failed.

**Found by** a model tester on a02f8dc9, with three broker processes and `loop-count=1`. Release 0.5.0 behaves alike.

**Symptom.** One broker could receive 40 Mbit/s, which was less than the load, and another was killed 30 s later. In five runs, the longest time for which a queue did not answer was 15, 25, 44, 51 and 51 s; the observation
ended after 50 s. In a longer run, 17 of 18 shards had no leader. Without the limit it was at most 1 s. Nothing was lost.

**Cause.** Heartbeats, votes and acknowledgements share one ordered stream with the entries of all shards. A leader steps down after 1 s without a response from its quorum, and an election needs two round trips.
The durations below are computed for 40 Mbit/s.

- Up to 24 MiB wait in `PeerSendQueue`, 8 MiB in Netty and 4 MiB in the socket: over 7 s.
- A full channel becomes writable again after 4 MiB, or 0.8 s, but `PeerSendQueue` drops all messages after 300 ms. That is not the whole cause: one run had outages of 51 s, and the first broker dropped nothing.
- `SlowFrameReporter` postpones the timeouts only while a single frame takes over 200 ms. It ignores a backlog of shorter ones.

**The patch** has three parts, and changes no format or message.

1. `SlowFrameReporter` treats frames without a gap as one slow frame, and messages are dropped after 4 s instead of 300 ms.
2. Leaders wait once two full requests (2 MiB) are queued for an unwritable link, instead of two windows.
3. A replication channel is unwritable above 512 KiB, instead of 8 MiB.

Each row is one run of the tester's case on 909152ed, on a machine that other work loaded. The case fails above 25 s, and 51 s means the whole observation. Drops are those of the surviving broker with the fast link.

| Parts | Kill after | Longest outage of the eight queues | Of the controller | Sends saved in 50 s | Drops | Served again after the load |
|---|---|---|---|---|---|---|
| None | 30 s | 17 to 51 s | 17 s | 351 | 7,189 | 15 s |
| 1 | 30 s | 23 to 51 s | 26 s | 461 | 0 | **not within 90 s** |
| 1, 2 | 30 s | 51 s | 41 s | 173 | 0 | 44 s |
| All | 30 s | 6 to 10 s | 7 s | 6,492 | 0 | 3 s |
| All | 30 s | 21 to 46 s | 23 s | 4,827 | 0 | 6 s |
| All | 30 s | 7 to 15 s | 10 s | 5,839 | 0 | 3 s |
| None | 5 s | 6 to 51 s | 5 s | 5,007 | 0 | 1 s |
| None | 5 s | 7 to 39 s | 6 s | 5,801 | 308 | 4 s |
| 1 | 5 s | 7 to 19 s | 6 s | 6,847 | 0 | 5 s |
| 1, 2 | 5 s | 7 to 22 s | 7 s | 5,902 | 0 | 5 s |

Without the limit, the patch gave at most 0 s in one run, with the kill after 5 s. With it, the unit tests of `transport` and `replication`, those of the packages `protocol.routing` and `broker.connection`, and seeds 46560001 to 46560300 pass.
The simulated network ignores part 3 and reports no partial frames, so the seeds cover only part 2 and the longer timeout.

**What remains.**

- Parts 1 and 2 without part 3 were no improvement with the kill after 30 s, although they make the test below pass. That test has no socket buffer, and part 3 has no test.
- The run that did not recover was not traced. It contained only part 1, so check that the whole patch cannot do the same.
- In the failed run of the whole patch, one replica had no leader in most samples, and the controller kept starting transfers of leadership. The controller should not choose a broker behind a saturated link.
- Throughput on fast links was not measured. Part 3 makes them unwritable more often, and each retry waits 1 ms. Part 2 can make a leader read entries twice.
- On a busy link, part 1 may postpone the failover of a stalled loop by up to 10 s, since a report applies to all of a broker's shards. Clients and relays also get these reports.
- Other rates, the default `loop-count`, TLS, mixed releases and the system tests were not run.
- The socket's buffer still delays each vote. A second connection for messages without entries would avoid that at any rate, but a heartbeat that overtakes entries is rejected today. It was not tried.

**Test.** `SaturatedLinkTest.leadersRemainWhileShardsCatchUp` is expected to fail: all eight leaders step down. The patch makes it pass, and adds `SlowFrameReporterTest`, which fails without part 1.
