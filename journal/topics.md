# Topics

## Problem

A message sent to a topic must reach each subscribed queue exactly once and in key order, from producers, commits and idempotent sends, while
subscriptions change and requests are retried.

## Decisions

- A topic is a record in the queue catalog. The shard that removes the request's duplicates also expands it into copies, in the same log entry.
  A retry is therefore never expanded against another list of subscriptions. The copies are one atomic group in the outbox.
- A change of subscriptions is confirmed through the metadata barrier before its call returns.
- Rejected: routing a commit's output through the topic's shard, which adds a transfer and a replicated write to every message.
- Rejected: one stored body shared by the outbox rows. Copies for the local shard bypass the outbox, and their order would need a second mechanism.

The cost of the atomic group is that one unavailable subscriber shard delays the other copies of the message. The simulator catches both planted
bugs, `topic-copies-not-held` and `subscription-not-confirmed`.

## Measurements

`SendBenchmark`, 1 KiB bodies. Three brokers and the client shared four cores of a busy machine.

| Run | Commits/s to a topic with three subscriptions | Commits/s with three outputs |
|---|---|---|
| 1 | 19,430 | 17,530 |
| 2 | 22,720 | 22,339 |

In the second run both used 78.3 µs of broker CPU per commit.

`tiller scenario topic-copies --scale 0.6` has replaced `SendBenchmark`. With four cores per broker on an idle machine, the topic made 80,600, 77,000 and 76,200 commits/s,
against 80,500, 80,200 and 79,600.

In a profile of both kinds of trial, the expansion took 0.4% of the brokers' CPU time. The differences between the rates are therefore noise, or the drift within a run: the topic was always second, and now alternates.
One run beside heavy other work then gave 64, 106, 259 and 101%, which shows only that noise. At its full size on an idle machine, the topic made 87,700, 89,000, 98,600 and 86,000 commits/s:
106, 100, 107 and 146% of three outputs.

A fixed limit on the size of the copies was wrong. 100 copies of 1 MiB took 1.3 s on an idle broker with 1 GiB of heap, but a broker with 512 MiB
ran out of memory. The limit is now 57 MiB per GiB of heap, between 24 and 104 MiB. With it, eight concurrent sends of 55 copies (1 GiB) and
of 27 copies (512 MiB) passed.
