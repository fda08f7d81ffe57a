# The Python and TypeScript clients

Each service outside Java needed about 50 lines of retry code. The packages replace them, over HTTP and without dependencies.

## What HTTP lacked

| Need | Rejected | Chosen |
|---|---|---|
| A producer without a unique name | A random name: names never expire, so each crash would leak one. | The shards' anonymous sessions. Closing one also fences a send whose outcome is unknown. |
| Committing a run | One chained commit per message: each waits until the outputs of the previous one are stored. | `message_count`. A refused run is bisected, so that only the cause is nacked. |
| Shutdown | Closing the long poll's socket: a reply in transit would cost its messages an attempt and a lease duration. | Polls of 1 s that always finish, and `release`. |

None of the rejected options was built or timed.

## The worst gap: Python with one message per key

`client/benchmark PORT 10000 100 10000 1`, with three brokers on 12 cores and the client on 6. The first and last rows alternated.
In the same turn Java made 19,100, 30,800 and 37,400 commits/s, and TypeScript 18,200, 20,100 and 23,300.

| Python worker | Commits/s |
|---|---|
| Each run's thread waits for its commit | 4,200, 3,800, 3,700 |
| The first attempt ends in a callback, and only a retry takes a thread | 8,200 |
| Also no shared lock on a handler's thread, a batch waits up to 10 ms for those in flight, and `poll` replaces a selector | 13,500, 11,600, 12,800 |

The first guess was that the number of threads was the whole cause. With the callback alone, 20,000 commits still took 47,600 voluntary
context switches and 1,494 requests. Passing events to one owner thread through `SimpleQueue`, with the larger batches, left 6,800 switches
and 216 requests. The three changes of the last row were not timed separately.

Large messages reach about half of Java's rate. They pay for Base64 and JSON at both ends, and a producer or worker has one send or
receive of about 4 MiB in flight. The receive's 200 ms linger was suspected, but a trace showed 17 to 90 ms per receive of a backlog.
Several sessions per producer, chosen by key, were not tried.

## One message at a time

A plain HTTP worker made two requests per message, one after the other. A batch of commits can now carry a receive, which the gateway
starts at once. All figures are commits/s of one worker, with three brokers and the client on 4 cores of a machine that other work
loaded heavily. Runs alternated, and their spread is larger than most differences.

| Worker | Separate requests | Shared request |
|---|---|---|
| A loop of blocking HTTP calls, three runs | 556, 720, 599 | 1,062, 1,091, 897 |
| Python, many keys, median of nine runs | 512 | 581 |
| Python, one key | 532 | 569 |
| Python with one output, many keys | 537 | 440 |
| Python with one output, one key | 414 | 361 |
| Python without outputs again, median of five; many keys, one key | 463, 568 | 499, 485 |
| TypeScript without outputs, the same | 493, 545 | 471, 510 |

The guess was that the libraries would gain as much as the plain loop. They do not: they already sent the commit and the next receive
concurrently, so their period was the receive's latency, and still is. They save one request per message. A commit with outputs takes
longer than a receive, and sharing makes the worker wait for it, so the libraries share only commits without outputs, at a concurrency of 1.

A receive was then a name lookup, a request for a ticket and a flush.

`client/benchmark PORT 3000 100 1000 ROUNDS sequential` times one worker. **Python misses 600 commits/s.** The rates keep rising for tens of thousands of messages, probably while the
brokers compile this path.

| Worker, by round | Machine | With an output | Without |
|---|---|---|---|
| Python, on new brokers | Idle | 217, 315, 398, 344 | 346, 429, 441, 493 |
| TypeScript, after 18,000 commits by Python | Loaded | 522, 664, 760 | 693, 720, 1,041 |
| TypeScript, on new brokers | Loaded | 232, 299, 430 | 319, 450, 439 |

## Fewer steps per message

| Change | Effect |
|---|---|
| The gateway reuses a lookup and a [ticket](bugs/late-subscribe.md) for 20 ms | Most receives are one round trip instead of three. |
| Python reads responses itself, and sends a request in one packet | Against a mock broker, 773 µs of CPU time per message became 732, and with an output 1,444 became 1,135. |
| At a concurrency of 1, Python runs the handler on the receiver thread | With both changes, 908 µs became 544, and 1,541 became 949, in a later sitting. |
| Receiving messages of several keys ahead of the handler | Not built. It would multiply the rate, but a crash would count an attempt for messages that no handler saw. |

**600 commits/s is still not shown.** No quiet machine was available: a `GET /healthz` alone took 130 to 350 µs.

| Run, on new brokers | With an output | Without |
|---|---|---|
| Python before, disk, beside other work | 169, 165 | 219, 349 |
| Python with its own reader, alternating with those | 279, 340 | 209, 365 |
| Python with all changes, disk, beside other work | 395, 271 | 350, 317 |
| The same on a machine of its own, whose host withheld 152 CPU seconds in 179 s | 292, 330, 539 | 471, 452, 469 |
| TypeScript, after those | 266 | 309 |

A loop of raw socket calls is no faster than the library: 357 a second on tmpfs. Its fastest 1% took 1.0 ms, the median 2.2 ms and the slowest 1% over 10 ms. A message passes through about twelve
thread wake-ups, and the brokers used under half of their cores. The commit and the receive also share a log entry only sometimes: a message took 1.6 to 1.8 entries, ticks included.

## Where a round trip's time goes

A scheduler trace (`perf record -e sched:sched_switch,sched:sched_waking`) of warm brokers, on a loaded machine, showed no timer and no pacing on the path. These are approximate durations from a few messages.

| Step | µs |
|---|---|
| Python, from a reply to the next request | 250 to 400 |
| The HTTP thread, in both directions | 250 |
| The gateway's client, in both directions | 250 |
| The broker's loops: the connection's, the shard's and a follower's | 400 |
| The follower's write and flush | 200 to 300 |
| Wake-ups between those threads | 300 to 400 |
| Every 20 ms, a lookup and a ticket | 700 |

Each thread runs little code after a sleep, and no Java method has over 2% of the profile. On new brokers the same path takes twice as long, until it is compiled after about 15,000 messages.

| Change | Effect |
|---|---|
| The gateway tells text from binary content without an exception | The stack traces were 4% of its broker's samples, and about 100 µs of the path. |
| Python starts a commit with outputs after it has sent the next receive | 524, 436, 574 and 594 commits/s became 574, 449, 599 and 557, alternating on a loaded machine: within the noise. |
| Leasing the next message while a handler runs | Rejected again. It is the only option that would double the rate, but with `max_attempts` 1 a crash would park a message that no handler saw. |

Each row has the consecutive rounds of 2,000 messages on an idle machine, with `client/benchmark`'s sequential programs.

| Worker | With an output | Without |
|---|---|---|
| TypeScript before these changes, on new brokers | 176, 344, 437 | 266, 382, 457 |
| Python, on new brokers | 199, 334, 496, 522, 623, 569, 555 | 417, 395, 466, 546, 552, 649, 674 |
| TypeScript, a new process after those | 375, 439 | 463, 445 |

**600 commits/s is missed,** except by Python without outputs on warm brokers. On the loaded machine, TypeScript had 541, 605, 676 and 660 with an output before the changes, and 531 and 363 after them.
What stands in the way is a replicated write behind thirteen wake-ups. Running the gateway's client on the HTTP thread would remove two of them.
