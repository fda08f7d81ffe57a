# Distributing metadata

## Problem

Every broker needs the queue catalog, tokens, broker addresses and shard ranges without asking the controller, for up to
1,000 brokers and 60,000 queues. The copy must also be obtainable while the controller is down.

## A compacted log, not a change log

A bounded in-memory list of changes, with a full snapshot for brokers behind it, was rejected by reasoning. The list is
empty after a controller failover, so every broker that is one change behind would download everything, and peers could
serve nothing but snapshots.

Each record instead carries the version of its last change. A delta is "all records above version v", which any copy can
answer. Deletions leave tombstones, of which 10,000 are kept. The price is that a prefix of a delta is not a consistent
state: a queue created at version 5 and changed at 100 is missing from the page that ends at 50, and would look deleted.
Brokers therefore collect all pages before they apply any.

## Held heartbeats

The controller holds each heartbeat for up to 500 ms and answers early when it has a command or an invalidation. This gives
the latency of a push without a second connection per broker. A reply needs no log entry unless a write is uncommitted, so
an idle controller does not write to its disk.

## Stale entries

- A cache **miss** asks the controller, so `QUEUE_NOT_FOUND` and `UNAUTHENTICATED` are true. Concurrent misses share one
  fetch, but never one that was already in flight.
- A stale **hit** causes no request. Delete a queue, create it again and send: a stale broker would store the message under
  the deleted ID. The controller therefore answers a deletion, an update or a revocation only after every broker that is up
  has reported the new version, or after 3 s. That was not enough: see `metadata-barrier.md`.

## A wrong guess

The agent first reached the controller through the same `ShardRouter` as clients, to have one implementation of leader
discovery. That router fetches the whole routing table after a failed attempt. `ControlPlaneBenchmark` showed what that
costs while the controller is unavailable:

| Leader discovery | Brokers | Control traffic per broker |
|---|---|---|
| `ShardRouter` | 200 | 107,587 bytes/s |
| `ControllerLocator`: cached members and leader hints | 200 | 3,860 bytes/s |
