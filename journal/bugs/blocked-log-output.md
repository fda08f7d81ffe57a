# One broker's blocked standard error stopped the cluster

**Found by** the `reports` tester, a model.

**Symptom.** The reader of one broker's log pipe stalled. After the next audit line, 6 of 18 probes through the two healthy brokers failed, and went
on failing until the reader resumed.

**Cause.** Event loops wrote the log themselves. One blocked, while the others answered pings. Routers changed their target only after a response
or a closed connection, so they stayed with the deposed leader.

**Fix.** There are three parts.

- `BackgroundAppender` writes on its own thread, queues 1,000 lines, and reports how many more it dropped. A queue alone would let a crash leave a
  change without its audit line. So the caller waits up to 100 ms for such a line, once per stall, and otherwise appends it to `audit-overflow.log`
  in the data directory. That wait was [later moved off the loops](audit-file-blocks-loop.md).
- `LoopWatchdog` halts a broker in which one loop has run no timer for 20 s while another runs. It counts checks, so a pause of the process adds
  nothing. Halting, unlike a transfer of leaderships, also frees the sends and subscriptions that wait for that loop.
- A request that times out unanswered makes `ShardRouter` and `ControllerLocator` choose another broker.

**Cost.** A timeout at the right leader costs the next request one redirection.

**Test.** `BackgroundAppenderTest`, `LoopWatchdogTest`, `TargetChangeTest`
