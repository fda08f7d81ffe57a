# Bounding what clients make a broker hold

## Problem

One HTTP receive of 10,000 tiny messages from 10 keys with 256 KiB states ended a broker, and its retry ended the next. Only sends, commits and
HTTP bodies had budgets, and those counted encoded bytes. Reading every path found these others:

| Path | Why it was unbounded |
|---|---|
| Incomplete frames | 32 MiB per connection, and any number of connections |
| Decoding | Two encoded bytes become an object. Stored headers expand again in each delivery and transfer. |
| Slices | One small waiting request or result keeps its whole frame. |
| Reads | A 30-byte request returns 256 KiB or a page. A grant's state was charged only after it was read. |
| Responses | They were written to a connection whether or not it was read. |
| Subscriptions, connections | They had no limit. |
| JSON | A zero byte becomes six, and each delivery repeats its key's state. |

The budgets that existed were first come, first served, so three stalled uploads or one queue's leases took all of one.

## Options

| Option | Outcome |
|---|---|
| A fixed cap per connection | Not built. 20,000 workers leave 6 KiB each, and one valid request needs 43 MiB. |
| An account may hold as much as is free | Not built. Holders that never release take 1/2, 1/4 and so on, so 15 of them leave 4 KiB. |
| Close the largest holder | Not built. It needs a choice across threads, and the largest may be a healthy producer. |
| Stop reading from a connection that does not read | Not built. A worker with a full pipe of deliveries could not commit or renew. |
| Reserve a receive's largest reply when it starts | Not built. Three long polls would fill the pool. Grants are charged as they arrive, and returned if refused. |
| Pools whose limit for an account falls with each doubling of its size, and eviction of stalled transfers | Kept: `MemoryPool`, `StallDetector` |

A frame is measured before it is parsed, by a walk that its schema drives, so a new field needs no code. For commits with a state and one output
the walk took 90 to 172 ns each, against 354 to 516 ns for the parse (four runs on a loaded machine). The frame is then reserved once. Accounts
touch the shared counter only when they cross a 4 KiB step.

## Results

On 0.1.0, `FloodTest` ended the broker with `OutOfMemoryError` in its one receive and in each protocol's flood, and with "Too many open files"
under idle connections. Now each of 77 request types ran alone from about 180 connections, and then all together, for 8 minutes, on brokers with 1 GiB
of heap and no optimizing compiler, at a load average of 60 to 140 on 32 cores. No broker exited. The only full collection left 225 MiB.

| Flood | A small client's send, receive, commit and HTTP read: median |
|---|---|
| Most types | 9 to 70 ms |
| Largest sends and commits, state reads, peeks, 100,000 pings per frame | Up to 4 s |
| All together | 2 rounds, the slower in 16 s |

The pools divide memory only. Nothing divides a loop's time among connections, which is the probable cause of those delays.

## What failed

- Connections were counted on their own loops, and HTTPS connections only after the TLS handshake. At a load average of 100 a loop lagged, and the
  acceptor ran out of descriptors. Each listener now counts its sockets from accept to close, and pauses (`AcceptLimiter`).
- The budgets were sized one by one, and their maxima summed to 110% of the heap, of which 4.5 points counted accepted sends twice. Smaller
  pools for reads, subscriptions and HTTP, and three write buffers instead of four below 2 GiB, make it under 94%. That is a sum of
  limits, not a measurement, and it omits the fixed heap of each connection.
- Size classes do not separate equals. 120 connections that repeated 64 KiB metrics reads settled at 430 KiB each, the class of one state read,
  and each retook its memory as it released it. A state read waited 89 s. Now a connection gets a second read only while the pool is under half
  full, and otherwise waits for its retry timer: the slowest round was 252 ms.
- Leases cannot use the 1/32 steps of the other pools: 500,000 of them take 83% of their budget with 1 GiB of heap. With 1/128, `failover-storm`
  held 528,970 on one broker.

## The flood's delays, measured again

`FloodTest` ran for 40 s per protocol with two copies of every request type, with three brokers and the flood on five shared cores.

| Flood | The small client's rounds | Median | Slowest |
|---|---|---|---|
| Frames | 104 | 0.31 s | 2.7 s |
| HTTP | 48 | 0.81 s | 2.1 s |

The 16 s did not recur, and the small client was never starved, so nothing was changed. Both protocols at once, which had caused that delay, were not run again.

## Pipelined requests that are answered at once

Running each type alone again found a stall. With 180 connections that pipelined `GET /`, `/healthz`, `/openapi.json` or `/readyz`, the small client's slowest round
took 8 to 25 s. In an earlier run, its HTTP read got no answer for 2 minutes, which ended that run before the remaining types and both protocols together. The load average was about 70 on 32 cores.

A thread dump showed both HTTP threads answering these requests. Each is answered before the next is decoded, so the limit of 32 unanswered requests never applies, and a
thread answers all that it reads from one connection before it serves another. This is [fixed](bugs/pipelined-probes-stall-http.md).
