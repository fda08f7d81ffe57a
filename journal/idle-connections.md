# Idle connections

## Problem

A subscription is an unanswered request, so its connection was pinged every 600 ms: five packets a second for each broker of each idle worker.
The target is under two a second per worker, and the worker must still notice a leader that loses power.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Ping less often | A worker with 30 brokers would notice a failover after a minute. |
| One broker pings the others for its clients | All 200 would ping each other, which is ten packets a second for each of 20,000 workers. |
| The controller announces failovers | Deliveries would depend on it, and it learns of them a heartbeat late. |
| The shard's followers answer a long poll when they lose their leader | Chosen. They monitor it anyway. |

After 10 s without deliveries, a connection whose subscriptions are all watched stops its pings. The end of a watch only causes a ping of the leader,
so a wrong report is harmless. A client's dormant connections share one ping every 2.5 s, and a timeout of one pings them all.

## Result

`tiller simulate-fleet --brokers 24 --rate 0.05 --clients 288 --workers 144 --queues 720 --frames`, without the benchmark's polls of metrics. A request
counts as three packets, with its response and an ACK.

| | Requests per second and worker | Packets |
|---|---|---|
| Before | 8.4 | 25 |
| From 25 to 55 s after the start, while some clients had not yet learned of moved replicas | 0.86 | 2.6 |
| From 60 to 120 s | 0.51 | 1.5 |

## Cost

- A worker also connects to the followers: 9.6 connections instead of 4.9 in that run.
- An idle worker notices a power loss one election timeout later. `IdleWorkerScenarioTest` requires a delivery within 2.5 s.
- **A failure of only the link between a worker and a leader** is found after up to 2.5 s per dormant connection, instead of 1.5 s. Grants for the
  credit that it had there may expire meanwhile. Clusters of under ten brokers therefore keep pinging.
- A broker at its connection limit may evict a dormant connection.

With both thresholds removed, so that every silent connection became dormant at once, 200 seeds of the simulator passed.

## Replaced by announcements

With one delivery per worker every 10 s, connections rarely became dormant: 2,000 clients on ten brokers exchanged 10.6 packets a second each. [Announced leader changes](failover.md)
replaced the watches of followers, and need no idle period first. A connection still sends one ping per eight frames of deliveries, so the failure of a busy link is found as before.
With 200 simulated clients on ten brokers and that rate of deliveries, pings and watches fell from 7.2 to 1.2 packets a second for each.
