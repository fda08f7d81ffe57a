# Redrive

## Problem

The client redrove by receiving each dead letter and committing it with itself as the output. With a worker that still failed, one HTTP
request moved 20 dead letters 4,475 times (`HttpRedriveTest` on 07bf5f9, with the default limit). A deleted source gave 404 after other
messages had moved. The destination came from a header that any sender can set. Each move made a new message ID, so `LedgerWriter`
booked 140 for a payment of 70.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Limit the count to the depth at the start | The CLI did this. Returned messages use up the count while others are never reached. |
| A cutoff on `stored_at` in the client | It depends on clocks, and leases each newer message only to return it, which makes it ready again. |
| Tag each moved message with the redrive's ID | It does not end while new dead letters arrive. |
| Collect every shard's counter first | One cutoff for the whole queue, but the cursor grows with the shards. |
| A cursor over keys in the shard, with the shard's counter as cutoff | Chosen. A message keeps its hash, so it returns behind the cursor or above the cutoff. The ID and the source never pass through a client. |

A purge's nonce makes a repeated step harmless but loses its count. A redrive step instead stores its response under a fencing token, so the
existing horizon trims it, and a request below the horizon moves nothing.

The source is a name, so a queue that is created again gets its dead letters. The shard refreshes its catalog before it reports a name as missing.

A row of format 1 does not say who set the header. It first counted if the named queue had this dead-letter queue, and now
[never does](bugs/forged-source-header.md).

## Result

Three broker processes on one shared machine; 200,000 dead letters of 1,000 bytes; a worker that nacks everything; HTTP requests of 10,000
that pass the cursor on. One run each.

| Faults | Sum of `message_count` | Stored in the source | Time |
|---|---|---|---|
| None | 200,000 | 200,000 | 20.0 s |
| Two brokers stopped and restarted in turn | 200,000 | 200,000 | 20.1 s |

The worker saw 200,000 distinct IDs in all.
