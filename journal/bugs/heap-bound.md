# The heap bound omitted connections, metadata and small subscriptions

**Found by** reading: the bound was a sum of limits ([client memory](../client-memory.md)), 959 MiB of 1 GiB before the items below.

**Symptom.** One secured broker with 1 GiB of heap got 60,000 queues, 400 tokens, full lease and state budgets, 240,000 subscriptions and 8,900
connections. Its live heap was 756 MiB. Stalled uploads and sends raised that to 940 MiB, and then it refused all connections. Its log was not kept.

**Cause.** Nothing counted these. The sizes of connections are from class histograms before and after 1,000 of them, with TLS.

| Item | Heap | Now counted as |
|---|---|---|
| A client's connection | 9.7 KB, and the remainders of its accounts | 16 KiB |
| A connection in its handshake | 15 KB; 38 KB with a partial message of the largest size | 40 KiB |
| An HTTP connection | 12 KB; 83 KB with the largest request line and headers | 88 KiB |
| The gateway's client for one token, with one connection | 27 KB, its routes, and each queue name that it ever used | 32 KiB and 200 bytes per route. It keeps no names. |
| The first 4 KiB of each queue's subscriptions | 241 MiB for those 240,000 and their queues, beside a pool of 64 MiB | Every byte |
| A queue that a leader has used | About 1 KB | 1 KiB |
| Metadata | Up to an eighth of the heap | Its estimate |

The buffer pool needed no change: it is direct memory, and a client's frame that does not fit in it is already charged to the pool for frames.

**Fix.** `ClientHeap` is what queues and write buffers leave of 94% of the heap. Connections and caches are subtracted from it, and all pools share
the rest, each within its own limit. A connection without room replaces an idle one of the kind that uses most. The same load now
peaks at 579 MiB, with about 2,600 connections open, and a small send takes 0.1 s. Write buffers held at most 78 of their 192 MiB in these runs.

**Rejected.** Static limits whose sum fits. At 1 GiB, 500,000 leases, 60,000 queues and the largest request would leave nothing for connections.

**Cost.** 1 GiB of heap admits about 10,000 clients or 1,900 HTTP connections, instead of 30,720 and 4,096 that did not fit. Each charge of a pool
updates a second shared counter.

**Tests.** `ClientHeapTest`, `SubscriptionMemoryTest`, `ConnectionHeapTest`.
