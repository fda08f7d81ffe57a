# The status was healthy while shards refused requests

**Found by** several model testers, with a full disk, a stalled checkpoint, a blocked log pipe and a wrong advertised address.

**Cause.** A shard's health depended only on its having a leader and current followers, and a broker's state only on its heartbeats.
Without the controller, the console named nothing.

**Fix.**

- A shard is `BLOCKED` if a voter's disk is full or its leader reports a stall. The leader takes waits for reads, write buffers and its own recovery
  from `WaitSampler`, which measured them already. `WAITING` was not reused, because its remedy is to start or vouch for brokers.
- A broker has a `fault` text.
- A broker repeats the check of its advertised address until it is answered. This also halts a duplicate that started while the real broker was down.
- The metrics route lists the brokers that did not answer, which needs no controller.

**A first version** reported a stalled checkpoint only once sends were refused. On a real broker, flow control held sends for over 8 s before that,
so waits for admission count too while the write buffers are half way to that limit.

**Cost.** Four fields in heartbeats, and nothing per message.

**Test.** `StatusScenarioTest`, `LeaderStallStatusTest`, `BrokerFaultTest`, `ConsoleReportTest`, `BackgroundAppenderTest`
