# Timers, message expiry and the delivery rate

A trial pipeline escalated unconfirmed bookings with delayed messages. All 900 obsolete ones of 1,000 were delivered, because a delayed message cannot be
withdrawn. A carrier's limit of 100 calls a second parked 600 of its 2,000 keys, because the only way to slow down was a nack.

## The wire format

The packed message had no room for a new field, and a broker of release 0.3 closes the connection for a frame that it cannot parse.

| Option | Result |
|---|---|
| New request types for sends and commits | A second decoder and size estimate for each, and the old broker closes the connection |
| Reserved headers | Any sender could forge a timer's name, and a handler that copies headers would pass it on |
| A flag in the delay, with the options after the content | The old broker closes the connection |
| **A flag in the delay, with the options inside the key's field** | The old broker parses the message and refuses its delay. Messages without options keep their bytes. |

A first version treated an impossible options size as a malformed frame. The request fuzzer then found that a random invalid delay closed the connection where it
used to be refused, so such a size now reads as an invalid delay.

A timer is an output with a name, so the commit's format, its limits, its flow control and the merging of a run's transactions needed no change. Only a worker that
asks for timer names in its subscription gets them.

## Cancellation

| Option | Result |
|---|---|
| Write only the name's row, and drop stale delayed messages when they are due | No read. But a timer that is reset on every message leaves one delayed message each time, for up to a year, and they count towards `max_depth`. |
| One row with all timers of a key | One read per commit, but the mover and the purge need a read too, and timers per key need a limit |
| Record cancellations of due timers in the key row | No row outlives the due time. It needs to know whether the key has a due timer, which a backlog without key rows cannot tell. |
| **A row per name, read before the commit** | Chosen. Cancelling frees the space at once. |

Delayed rows used to be deleted only by steps that exclude each other. A commit cannot wait for a step, so steps skip the numbers that were cancelled since they began.
`TimerTest` stops the mover and the index build between their read and their write to check this.

## Expiry

Every message could carry its tick, but that costs 8 bytes in all queues. Only messages with a TTL do. For the others, one tick in the queue row is an upper bound.
A generation number, as for states, was unnecessary: storing an unstamped message clears that tick.

The tick clock has steps of 500 ms, which would deliver a message with a TTL of 100 ms for up to a second. The TTL therefore adds the monotonic time since the last tick,
capped at one tick.

An index by expiry time would remove each message punctually, at the price of two more mutations per message in every queue with a TTL, which is every SQS queue.
A sweep of key rows costs nothing per message, and an expired message is never delivered either way.

## The delivery rate

Dividing the rate among shards by their range needs no messages, but one busy key in a queue of four shards would get a quarter. Shards instead reserve slots from the
queue's first shard. One permit per shard never lapses, or a receive without a wait time would always end before its slot. At 10 a second, that permit made the first
second after a pause deliver 12. Using it late now postpones the next reservation, which gives 11.

With three broker processes frozen for 4 s, a limit of 100 gave exactly 100 in every full second before and after. A limit of 5,000 gave 4,900 to 5,094, except for the
first three seconds of the cold brokers, which had 3,397 to 4,346.

## The cost of a timer

The goal was to set and cancel a million timers at 70% of the plain commit rate. The first version missed it. Three brokers and the client shared four cores of a busy machine. Each
of 500,000 keys got two messages of 1 KiB.

| The two commits | Commits/s | Broker CPU per message |
|---|---|---|
| Only acknowledge | 170,000 | 12.7 µs |
| Write and delete a state | 101,000 | |
| Set and cancel a timer | 80,000 (47%) | 32 µs |

A timer is three rows and one read, and even the single row of a state stays below 70%. In a profile, 29% of the Java samples write checkpoints and 8% build the rows, so a
large gain needs fewer rows per timer.

### On cores of their own

`tiller scenario timer-churn` gives each of three brokers four cores, and sets a million timers before it cancels them. Most of the gap above was the shared cores.

| Code | Machine | Ratio to plain commits, three rounds | Commits/s with timers |
|---|---|---|---|
| A read per timer | Loaded | 65, 66, 81% | 306,000 to 336,000 |
| No read for a new timer | Idle, but its host withheld 21 CPU seconds | 59, 69, 76% | 224,000 to 256,000 |
| The same | Loaded | 66, 68, 72% | 140,000 to 187,000 |

The median still missed 70% narrowly, and the gain of the second version is within the noise. It asks the filter of states before it reads a timer's row, builds row keys in
one array, and checks names without a regular expression, which took 2% of the loops. The rest is the three rows: checkpoints, compactions and the cancellation's read.

### One row for a distant timer

With plain commits at 540,000 a second, three rows reached only 42%. In a profile of both kinds of trial, timers caused 46% of the brokers' CPU time: 15% in flushes and
compactions, 11% in checkpoints, 8% in reads, and about 12% on the loops.

| Option | Verdict |
|---|---|
| Encode write batches without a JNI call per row | Not built. At most 3 of the 46 points. |
| Put the content into the name's row, and keep an index row | Not built. It needs the same changes to purges, splits and recovery as the last option, for half the gain. |
| One index row per batch, which a cancellation leaves | Not built. A timer that is reset on every message would leave garbage for up to a year. |
| Cancel without a read | Not built. The `delayed` count and the quota need to know whether the timer existed. |
| **Only the name's row, until a sweep indexes the timer shortly before it is due** | Chosen. A timer that does fire costs one more write of its row, and its share of the scans. |

A fixed interval between sweeps would scan a timer of one day 288 times, so the lead time grows with the count. A split and a purge have all timers indexed, and then use the
existing code, which saved a recount and a third phase of the purge's cursor.

Each row is one run of three rounds, on cores of their own beside other work.

| Code | Commits/s with timers, thousands | Ratio to plain commits |
|---|---|---|
| Three rows, tmpfs | 207, 230, 205 | 49, 42, 38% |
| One row, tmpfs | 310, 296, 278 | 63, 53, 47% |
| One row, disk | 284, 301, 298 | 61, 57, 58% |
| Also written rows in the cache of states, disk | 309, 306, 320 | 75, 68, 70% |
| The same on a machine of its own, whose host withheld much CPU time | 253, 362, 358 | 72, 76, 68% |
| The same on an idle machine | 370, 435, 383 | 74, 72, 63% |

With one row, the readers still took 2.5 of 12 cores during the cancellations, at 9 µs per read. The cache helps only timers that are changed while it still has them. Plain
commits were slower in the last run, so its gain in the ratio overstates that of the cache. **The medians are at the target, and three rounds of nine are below it.**
Timers now cause about 22% of the CPU time, half of it in checkpoints, flushes and compactions of the one row.

## A burst after a stall

On the idle machine, `tiller scenario delivery-rate` counted 5,700 deliveries in one second, with a limit of 5,000. A test with 16 shards then showed two causes, at 136% and 150%:
the timers of all shards' slots fire together after a pause, and slots that were reserved before a slow commit start together after it. Permits now lapse by the slot's planned
time, and a slot is reserved after the commit. One later run on a loaded machine had 4,700 to 5,200, and 98 to 104 with a limit of 100.

A later run beside other work counted 5,800. Each of eight shards had reserved a slot of 20 ms, and grants that are made on time can still wait for one slow flush. A test with 16 shards
and a flush of 400 ms gave 140%. Always short slots would cap a single remote shard, which needs a round trip and a commit per slot, so a shard halves its slots only while they start over 50 ms ahead.
The second in which a flush stalls still falls short by the stall. Two runs beside other work then had 4,790 to 5,175 and 4,386 to 5,175, and 98 to 104 with a limit of 100.
Whether a stall or the shorter slots caused the 4,386 was not established. On an idle machine, one run had 4,895 to 5,250, and 98 to 102.

## Parked deferrals

A model tester's Python worker only deferred, yet 3 of 1,960 messages were parked under broker kills with `max_attempts` 1. Two tests separate the causes. A deferral whose reply is lost
counts no attempt. A receive whose reply is lost counts one, because the gateway was the subscriber, and nobody reports that its grant was not passed on. The guarantees now say so.
