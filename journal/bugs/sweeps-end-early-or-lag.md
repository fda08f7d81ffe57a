# Sweeps missed a message behind its head, and lagged with many queues

**Found by** two model testers. A message that expired behind an unexpired head stayed for ever once it was the head, unless a worker came. And with 3,000 queues, states
outlived a TTL of 10 s by almost two minutes.

**Causes.** A queue's sweeps ended after one pass beyond the last expiry, although a pass sees only heads. The sweep of states paid a commit and 50 ms for every queue, even
an empty one, and searched all queues again for the next. The sweep of messages waited for a commit per queue.

**Fixes.** Sweeps go on while a key may hide a message with its own TTL: it has several, and its head arrived before the last such message. Counting every key with several messages
would have swept a lasting backlog for ever. A queue without states now costs one read, the pause follows only full pages, and small removals share one wait for a commit.

**Cost.** At first, one short TTL kept an older backlog swept at every tick, which a model tester noticed. Such sweeps now rest until a message leaves
(`sweepsRestWhileNoHeadLeavesThatCouldHideAnExpiredMessage`), so they run only while that backlog is being consumed. Queues are still swept one at a time, so each with states costs a commit's latency.

**Tests.** `MessageTtlTest.messageThatExpiredBehindItsHeadLeavesWithoutAWorker`; `StateTtlTest.thousandsOfQueuesWithoutStatesDelayNoDeletion`.
