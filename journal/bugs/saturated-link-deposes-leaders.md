# A saturated link deposed leaders that had a majority

**Found by** a model tester on a02f8dc9, with three broker processes and `loop-count=1`. Release 0.5.0 behaves alike.

**Symptom.** One broker could receive 40 Mbit/s, a third of the load, and another was killed 30 s later. In five runs, the longest time for which a queue did not answer was 15, 25, 44, 51 and 51 s; the observation
ended after 50 s. In a longer run, 17 of 18 shards had no leader. Nothing was lost.

**The leaders now stay, but the tester's case still fails.** Its survivor lacks up to 300 MB of log at the kill, which is a minute on that link. That is the known wait for a lagging voter (`CatchUpScenarioTest`).

**Causes.** A trace of roles, match indexes and queue sizes showed four.

1. Heartbeats, votes and acknowledgements waited behind up to 24 MiB in `PeerSendQueue`, 8 MiB in Netty and 4 MiB in the socket. All were dropped once the link had been unwritable for 300 ms.
2. A leader stepped down after 1 s without a response, although the follower was acknowledging other shards' entries. Only a single frame of over 200 ms postponed that.
3. A new leader counted a follower as unverified until its first response, so it had no quorum even while that timeout was postponed. With a round trip of 2 s, a shard was elected every 3 s and stepped down 1 s later, without end.
4. Two voters with equal logs split the vote again and again. Their timeouts differ by at most 0.5 s, and each won its pre-vote before the other's vote request arrived.

**Fix.** No message or format changes, and no rule for granting a vote or counting a commit is relaxed.

1. A replication channel is unwritable above 512 KiB, and leaders take turns once 2 MiB wait for it. Votes and acknowledgements overtake that queue. Messages are dropped after 4 s.
2. An acknowledgement that is over 0.5 s late shows a link that works in both directions and has a backlog. While such acknowledgements continue, the broker's leaders wait up to 10 s for that peer. Followers' timers are unchanged.
3. For stepping down only, a follower that has yet to respond counts as verified.
4. For 10 s after a split vote, the candidate with the lower ID refuses the other's pre-votes.

**Runs.** Other work loaded the machine. The case fails above 25 s, and 51 s means the whole observation. No leader stepped down on a timeout in the first two rows of the fix.

| Code | Kill after | Longest outage of any queue | Sends saved in 50 s |
|---|---|---|---|
| Fix | 5 s | 15, 2 and 14 s | 5,819, 6,734 and 6,388 |
| Fix | 30 s | 44 s, with about 270 MB to catch up | 3,051 |
| Fix, fast link | 30 s | 0 s | 20,055 |
| Fix, `loop-count=4` | 5 s | 14 s | 7,107 |
| Fix, slow broker of 0.5.1 | 5 s | 13 s | 6,627 |
| Fix, both other brokers of 0.4 | 5 s | 18 s | 5,689 |
| 0.5.1 | 5 s | 32 s; 39 and 51 s on 909152ed | 5,207 |
| First attempt | 30 s | 19 and 51 s; earlier 10, 15 and 46 s | 4,488 and 2,402 |

The 15 s are probably the latency of a read behind the sends that clients have queued.

**Options that failed.**

- The first attempt had the buffer limits, and reported frames without a gap as one slow frame. Its failing run showed cause 3. Its reports also postponed followers' elections and reached clients, so they were not kept.
- Late acknowledgements were first counted per loop. The leaders of another loop behind the same bottleneck then stepped down.
- Permits were granted whenever the link was writable for a moment, so the queue jumped from 2 to 11 MB. Outages were 21 and 25 s with the kill after 5 s.

**Not tried.** These shards hold a few MB, so a snapshot would be faster than their logs. It would erase one of the last two replicas, and on a fast link it would slow a failover, so it needs an estimate of the link's rate.

**Cost.**

- A leader whose replica on a peer is silent, and whose quorum needs it, stays for up to 10 s while that peer acknowledges other shards late. A slow disk or a deferred voter does that too.
- A leader whose own inbound link is saturated stays longer, although its two followers could serve. [That regression is open](slow-inbound-link-keeps-leader.md).
- With five voters, an election can wait 10 s if the lower ID loses its quorum right after a split vote, and its rival needs its pre-vote.
- Leaders take turns sooner on a fast link whose socket is full. Throughput was not measured, nor was TLS.
- A broker whose loops are a second late is not helped: `StarvedHostScenarioTest.shardOfTwoServesIfOneBrokersLoopsAreASecondLate` still fails.

**Tests.** `SaturatedLinkTest`, `DelayedLinkTest`, `PeerSendQueueTest.votesOvertakeWaitingEntries` and `NettyTransportTest.staysWritableUpToItsOwnLimit`. Seeds 48410001 to 48410400 pass.
