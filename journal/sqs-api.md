# The SQS API

## Problem

Each service that moved to Tiller needed a rewrite, and only three languages had a client. The SQS JSON API brings the AWS SDKs and the
frameworks on top of them. It must not weaken the contract, although its callers have no sequences and cannot repeat a request with a ticket.

## Decisions

The options that were not chosen were rejected by reasoning, unless a number is given.

| Question | Chosen | Others |
|---|---|---|
| Where SQS's own attributes live | In the queue's catalog record, and in the answer to a name lookup, so that sends need no controller | A read from the controller per send puts it in the data path. A cache in the gateway would apply a changed delay late. |
| Several messages of a group in one receive | Never | A key's commits must be in order, and `sqs-consumer` handles a batch concurrently. Holding an early delete in the gateway would answer it before it is durable. |
| A shorter visibility timeout | A renewal that may move the deadline backwards. Its late copy can only end a lease early. | A nack with a delay ends the lease, so the `DeleteMessage` that may follow would be refused. |
| Last attempts | Not isolated on queues that SQS creates | An SQS consumer fails by letting the timeout pass, which Tiller takes for a crash. Failed messages would reach the dead-letter queue at one per visibility timeout, and could be received once more than `maxReceiveCount`. |
| A transient failure of one batch entry | The request fails with a 5xx, which the SDK repeats under the same invocation ID | In `Failed`, the application repeats the entry under a new ID, and may store it twice. |
| The record of a retry on a standard queue | One per batch and group: a hash of the invocation ID, the entries' IDs and their digests | With the IDs alone, a caller that reuses one header would lose messages. |
| The time of a queue's last change | The earlier of the request's date and the controller's clock | With the controller's clock, a caller that is 2 s slow cannot configure the queue that it has just created. With the caller's, a fast one excludes everyone else. |
| A request dated before that change | 503, so that a caller that still waits repeats it with a new date | A 400 fails two legitimate callers that race across a second's boundary. |
| A long purge | It fails after 7 s, and the retry continues | Answering first and purging in the background is a false answer if the broker stops. |
| Move tasks | The gateway that got the request runs a redrive, and reports its cursor to the catalog | Records in the gateway's memory cannot be listed or cancelled through a load balancer. The controller has no caller's token with which to run one. |
| Default retention | None | SQS's four days would lose saved messages under default settings. |
| `ReceiveRequestAttemptId` | Accepted, without effect | Spring sends it with every FIFO receive. Revoking the first attempt's leases would let a late copy revoke those of the successful one. |

## Comparison with ElasticMQ

The first comparison used the SDK's error codes, and seven of eleven sequences differed. Most of that was the test's fault: ElasticMQ
does not send `x-amzn-query-error`, from which the SDKs take the codes of the earlier XML protocol. The test now compares error types.
ElasticMQ also answers most invalid input with `InvalidAttributeValue`, accepts an empty batch and did not match the prefix `order.*`.

boto3 1.43 and Celery 5.6 from conda-forge were run twice, outside CI. The second time, boto3 sent, received and deleted 200 messages in batches on a standard and on a
FIFO queue. Celery ran 50 tasks on each kind, with `acks_late` and one delayed retry, and each completed once.

## Checks outside CI

- With the invocation ID ignored, `FaultTest` fails with duplicates.
- A deduplication ID was a duplicate after 290 s, and was stored again after 305 s.
- A move task whose broker was killed was `FAILED` after 60 s, and no message was lost or repeated by the counts.
- A purge of a million messages took 30 s on two loaded brokers, and succeeded at boto3's third retry.

## Rate

24 connections sent and then consumed 100,000 messages of 100 B in batches of ten. Three brokers and the client shared 4 cores of a heavily
loaded machine, so these alternating runs, after one to warm up, give only a rough ratio. The target is 70%.

| Messages/s | Native HTTP | SQS |
|---|---|---|
| Send | 49,400, 59,900, 72,400 | 41,000, 43,500, 49,500 |
| Consume | 8,100, 10,200, 14,400 | 8,800, 10,700, 10,500 |

An SQS send also reads and writes an idempotency record per message. Sends were at 49 to 68% in an earlier sitting, while messages were
parsed and hashed on the gateway's one client thread. Moving that to the HTTP threads was not timed against the old code.

On an idle machine, `tiller scenario sqs-batches --scale 0.6` gave these rates in three rounds. Its native producers have their sessions on the queue's shard.

| Messages/s | Native HTTP | SQS | Median ratio |
|---|---|---|---|
| Send | 80,800, 90,700, 98,700 | 49,400, 70,900, 70,000 | 71% |
| Consume | 35,200, 37,800, 42,100 | 33,800, 36,400, 36,800 | 96% |

## One record per batch

An SQS message cost the brokers 61 µs of CPU time, and a native one 38. Each entry was a call of its own on the gateway's one client thread, with its own record.

An SDK repeats a batch as a whole, so its entries now share a record and a route key. One flag per record would lose messages: if `MaximumMessageSize` rises between two
attempts, the second has entries that the first refused. A key over the accepted entries would store the others twice. The record therefore has a bit per entry.

The guess was that this would close the gap. It saved a fifth of the client thread's time, and little else was visible: no thread was saturated. The shard's loop stood at
half of a core in both APIs, where its [pacing](loop-pacing.md#one-busy-loop) held it.

Each row is one run of three rounds, on cores of their own beside other work.

| Code | SQS sends/s, thousands | Ratio to native sends |
|---|---|---|
| A record per entry | 75, 72, 79 | 69, 62, 79% |
| A record per batch, and reused lookups for both APIs | 69, 71, 64 | 77, 68, 70% |
| Also no pacing | 86, 81, 109 | 108, 81, 78% |
| Pacing only beside busy loops | 62, 88, 73 | 82, 90, 65% |
| The same, later | 81, 89, 75 | 91, 73, 78% |
