# A large frame on a slow link looked like a dead peer

**Found by** the `java` and `leads` testers, both models.

**Symptom.** At 5 Mbit/s a worker never received a message of 1 MB, and reported no error. Over replication links of 25 Mbit/s a send of 15 MB
never completed, and its retries stopped the queue's other sends for up to 25 s.

**Cause.** Only complete frames were a sign of life. Pings and heartbeats waited behind the large frame, so the client closed its connection, the
leader closed its link, and the followers campaigned. Each retry started from the first byte.

**Fix.** The transport reports bytes that leave a frame incomplete. A client counts them as a response. A broker that has been receiving one frame
for 200 ms tells the sender, and repeats that while bytes arrive; a relay does so for both of its connections. On a replication link, both ends then
postpone their Raft timeouts for that peer. A follower still grants pre-votes, so a leader that has stepped down is replaced. Only timers change.

Progress of the sender's write buffer was not used: socket buffers and proxies accept megabytes that the receiver has not seen.

**Cost.** One field in `ConnectionStatus`. The other shards of that event loop still wait behind the frame on that link.

**Test.** `SlowLinkTest`, `SlowTransferTest`, `NettyTransportTest.reportsTheBytesOfAnIncompleteFrame`
