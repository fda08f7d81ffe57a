# Shared buffers

## Problem

At 100,000 commits/s brokers allocated 22 KB of heap per commit. Every frame was copied into a new array and parsed into a protobuf tree.
A log entry was serialized again for each follower and, under the log's one lock, for the WAL.

## The buffer

| Question | Choice | Rejected without measuring |
|---|---|---|
| Allocator | Slabs of 1 MiB that are never freed, in power-of-two slots; the heap when the pool is full | Netty's pools free their chunks, after which a stale view crashes the JVM. |
| Use after release | Each allocation is a new small object whose last release detaches the memory, so that access throws in production too. | Recycled objects, as in Netty, would read another frame's bytes. |
| Ranges | One type for a buffer and its slices | Passing buffer, offset and length saves 24 bytes per slice and loses the bounds check. |
| Received frames | Each has its own slot. The part within a read of 64 KiB is copied; a larger rest is read in place. | A slice of the read buffer needs no copy, but a retained request of 100 bytes would pin 64 KiB outside the clients' limits. |
| Sent frames | Parts from 8 KiB are written in place, except to a client that has unread output. | Wrapping every part costs several objects each. |
| WAL records | The same protobuf bytes, with a hand-written header and the payload last | A new format would need a second reader for old logs, and save a few bytes per entry. |
| WAL lock | Space is reserved under it and filled outside it. The last writer of a sealed batch starts its write. | A buffer per loop needs padding per loop, or positions that are unknown until the flush. |

## Each change against its parent

`freight.json` at 100,000 commits/s on three brokers of 4 cores, one run of 5 s each, on a busy machine. CPU differs by about
5 µs between equal runs; allocation is exact.

| Change | CPU per commit, µs | Heap per commit, KB |
|---|---|---|
| Frames in shared buffers (`09d579c`), while every receiver still copied them | 68.8 → 73.3 | 22.0 → 22.7 |
| Entries in shared buffers, packed Raft messages and the WAL copy outside the lock (`f5fab3b`) | 74.6 → 68.0 | 23.8 → 13.9 |

The first gains nothing by itself. The second and the packed requests depend on it.

Afterwards the WAL copy had 1.4 to 2.2% of a profile, its checksum 0.4%, and the copy from the read buffer up to 1.6%.

## What went wrong

- **We expected one lock per size class to be free,** since buffers are allocated per frame. The locked methods had 2.4% of a profile,
  and 0.5% once each loop cached its free slots. One read buffer per loop took Netty's allocator from 0.7% to 0.1%. Those profiles are of
  builds that differ in other ways too. Switching the slot cache within one run at 200,000 commits/s did not resolve the gain: the loops
  used 31.0, 28.6 and 31.9 µs per commit with it, and 28.0, 30.2 and 31.1 without. Both caches were reverted, and [restored later](cache-misses.md).
- **The first leak check was wrong.** It required an idle broker to hold no buffer at some moment, but waiting requests always hold some.
  It now requires that each buffer held at the end of a simulation is released later.
- **The read allocator kept an old fault:** one read per connection and poll. Smaller reads made it worse; `flow-control.md` has the fix.
- **The pool's limit first ignored `MaxDirectMemorySize`,** which some application containers set to a few MiB.

The planted bug `buffer-used-after-release` was caught by seed 4.
