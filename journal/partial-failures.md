# Missing links, slow handshakes and slow brokers

The first run on 1,000 machines stopped draining (`fleet.md`). We had blamed the network alone. Its logs show two causes, both ours:

1. Hundreds of clients could never connect to four brokers that their followers could reach. The followers kept naming those
   leaders, and the clients kept failing.
2. One shard was overloaded from the start, because balancing was off and the busiest queue had 2,300 sends/s on a 2-core broker.
   It saved about 1,100 sends/s and was still draining when the run was ended. Every waiting session resent every 100 ms, and
   the broker refused them because its memory for sends was full.

The simulator had missed the first because all its faults ended before it checked progress. A client's link can now stay cut. With the
mechanisms below disabled, all 11 tests of `ConnectivityScenarioTest` and `SlowBrokerScenarioTest` fail.

## A leader that some callers cannot reach

| Option, by reasoning | Problem |
|---|---|
| Move the leadership | With many callers, every replica may be unreachable for one of them. One client could disturb all. |
| A follower forwards single requests | It must convey the caller's identity and disconnection, and map the streamed responses of subscriptions. |
| **A follower relays a whole connection** | One more connection per caller. It cannot pause a sender, so it disconnects a slow receiver. |

The target cannot tell a relayed connection from a direct one, so no queue logic changed. A caller asks for a relay only when a replica
names an unreachable leader, or when it reaches no replica. Trying for every unreachable broker would multiply connection attempts
when a zone fails.

## Slow handshakes

Request connections timed out after 5 s and replication connections after 4 s, so a path with slower handshakes never connected. We
first planned to double the timeout. By reasoning, that slows recovery from every long partition, since the pending attempt is deep in
TCP's backoff. `HedgedConnection` instead keeps the first attempt for six intervals and replaces a second one at each.

A router that met an election also fetched the routing table ten times a second, each time from the next broker, and so connected to all
of them. It now does so every 300 ms, and three times out of four from a broker to which it is connected. This was not measured alone.

## Retries of many sessions

Backoff limits one session, but an open-loop load adds sessions without limit. `RetryBudget` gives each client a token bucket per shard,
which successes refill. Three one-core brokers, one queue, 30,000 sends/s offered for 10 s in sessions of two sends:

| Three alternating runs | Bytes received per commit, during the 10 s | Seconds until drained | Sends saved |
|---|---|---|---|
| Backoff alone | 130, 120, 86 KB | 32, 33, 44 | 112,000, 107,000, 113,000 |
| With the budget | 24, 23, 41 KB | 31, 24, 37 | 112,000, 124,000, 125,000 |

On loopback the wasted bytes cost little time. The collapse itself was not reproduced there.

## Slow brokers

| Signal, by reasoning | Problem |
|---|---|
| A leader reports that the broker's replica lags | Needs load and a second of lag, and blames the followers of a slow leader. |
| Commit latency | It includes the wait for other shards. |
| **Heartbeat round trip plus the age of the oldest unflushed write, against the median** | Misses slow reads. |

Two cases needed more:

- When the controller's own broker is slow, every broker appears slow. The controller then passes on its leadership, and its successor
  identifies the broker.
- One seed in 30 had a broker so slow that its heartbeats timed out and no command reached it, while its Raft heartbeats still prevented an
  election. An event loop now transfers its leaderships by itself when its ticks stay late.

## Seen and not changed

- A broker notices that a worker is cut off only [at its first expiry](bugs/grants-to-cut-off-worker.md). During a cut of load machines,
  messages waited for one or two lease times of 10 s although other workers were idle.
- A grid forwarder is bypassed once it is silent for 1.2 s. One that is slow but answers delays each transfer and stops none: with 400 ms of delay,
  30 of 30 simulated transfers used it. `ForwardingScenarioTest.transfersBypassASlowForwarder` is expected to fail.
- Two sends of named producers were refused with `FENCED_EPOCH` in a run with a cut, although each name was opened once. We assume that a
  delayed first attempt of the open arrived after its retry. The attempts of one open now carry one ID and share an epoch.
