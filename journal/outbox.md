# The outbox

## Problem

A commit is decided by one shard, but its outputs may belong to others, and no client may see part of it.

## Decisions

The alternatives here were rejected by reasoning, not built.

- **Positions are shard-wide, streams are per destination.** `after_position` is the previous unacknowledged record of the
  stream, or 0 if there is none. The source therefore stores nothing per destination, and a destination's split only
  repartitions records in memory.
- **Rerouting happens inside the routing table's change notification.** Doing it on `WRONG_SHARD` loses a record: a later one can
  reach the new half first and raise its watermark.
- **Outbox rows name their owner.** The first plan kept the pending positions in the key row, which would have kept rows of empty
  keys alive and needed a second write at completion. A new leader instead rebuilds all waits from the outbox, which it has to
  read anyway.
- **Holds are pulled, and releases are not written.** Pushing a release needs either a durable record at the source until every
  destination has acknowledged it, or a query after failover as well. With only the query there is one mechanism. The price is
  one request per held commit and destination. Each transfer also carries the position below which all commits are complete, so
  a backlog of held messages needs no queries and no live source.
- **The transfer decides whether a hold is needed.** If it carries all remote outputs of a commit, one entry completes the commit.
  Deciding at commit time is wrong when the destination splits or a size limit divides the outputs.
- **A later part of a run waits for the earlier part's outputs.** Otherwise its own output would reveal an incomplete commit.
- **Rows are deleted lazily,** with the next batch or after 100 ms, so that an acknowledgement causes no flush.
- **Bodies leave memory after the first attempt.** A retry reads the rows, so an unreachable destination costs about 250 bytes of
  heap per record. That was wrong at first, as a review showed: the unanswered call still referred to the body. Replies now time out.
- **A source splits only with an empty outbox.** This replaces the protocol in which both halves resend under the parent's ID.
