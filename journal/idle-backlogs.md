# Backlogs that nobody consumes

## Problem

The ready keys of a queue without workers stayed in the broker's key cache. From half of that cache, every other queue started a tail at 17 ready keys, and
at its limit each kept one key in memory. `idle-backlog` drained another queue at 79.9% of its rate alone.

## Options

| Option | Outcome |
|---|---|
| A share of the cache for each queue | Not built. With 60,000 queues, a share is a few keys. |
| Evicting after 2 s without a grant | Not built. A queue with slow handlers would read a page for each grant. |
| From a quarter of the cache, evicting all but one key of each queue without leases: after 1 s if it never had a worker, and otherwise after 30 s | Kept |

`idle-backlog` then had 117% (76,000 against 65,000 commits/s), in one run on 18 cores of a shared machine. The rate alone is measured first, so it has the colder JIT.

## What went wrong

Eviction leaves a queue with keys outside memory, and the first version made loading such a queue more expensive in two ways. Both were found by reading, after a bulk send had
slowed from about 130,000 to 25,000 messages/s for 20 s on a busy machine. That they caused this was not confirmed.

- A request that had to wait read the key of each message, even of one that joins a tail. The next request of its session then had to wait too. It now pins the tail instead.
- Each send after an eviction started a tail. A queue with few keys gave that up again and again, and wrote each body twice. The keys now return after a page of messages.
