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

A receive is a name lookup, a request for a ticket and a flush. Reusing a ticket would save a round trip, but
[would be valid in a partition](bugs/late-subscribe.md).

`client/benchmark PORT 3000 100 1000 ROUNDS sequential` times one worker. **Python misses 600 commits/s.** The rates keep rising for tens of thousands of messages, probably while the
brokers compile this path.

| Worker, by round | Machine | With an output | Without |
|---|---|---|---|
| Python, on new brokers | Idle | 217, 315, 398, 344 | 346, 429, 441, 493 |
| TypeScript, after 18,000 commits by Python | Loaded | 522, 664, 760 | 693, 720, 1,041 |
| TypeScript, on new brokers | Loaded | 232, 299, 430 | 319, 450, 439 |

Python uses 0.6 ms of CPU per message, and 1 ms with an output. Each request takes 0.3 ms of that, mostly in `http.client`. Running the next handler on the thread that
gets the reply would save two thread switches, and was not built.
