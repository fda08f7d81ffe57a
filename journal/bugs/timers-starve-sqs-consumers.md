# Due timers starved a queue's SQS consumers

**Found by** a model tester. With 500 due timers and no native worker, an SQS consumer got none of 100 other messages in 60 s. Every receive failed with 503.

**Cause.** A shard [ends a subscription that accepts no timers](timer-delivered-as-message.md) when it reaches one. The timer's key was then ready again, ahead of all newer keys.

**Fix.** If no worker of the queue accepts timers, the shard treats their keys like parked ones: they stay out of the ready list, leave memory, and request no scan. The key row already names
a timer at its head, so scans pass those rows too. The next subscription that accepts timers starts a scan, which finds them. Nothing is stored, so a new leader decides again.
A polling worker counts between its receives, as in the statistics. Otherwise each of its receives would find only ordinary keys in memory, and the timers would starve.

| Option | Assessment |
|---|---|
| Give the key a backoff | Each timer would rewrite its row in every period, and a native receive could always miss it. |
| Keep the keys suspended, or in a second ready list | Their memory has no bound, and a purge would have to return them. |
| Skip timers whenever no native worker has credit | A worker moves credit to a shard only after a hint, which needs a ready key. |
| Skip them for workers of earlier releases too | Those set timers themselves, and the refusal is the only sign that they need an upgrade. |

**Remaining.** While a native worker is present, timers keep their turn. An SQS receive that reaches one first gets 503, also if that worker is busy.
`TimerTest.workerThatKnowsNoTimersGetsTheMessageOfAKeyBehindOne` is expected to fail.

**Cost.** One more condition when a key becomes ready. A queue with skipped timers is not fully in memory, so its sends read their key rows. A host that receives through both APIs counts as two workers.

**Tests.** In `TimerTest`, `otherKeysPassTimersUntilAWorkerAcceptsThem` and the four after it.
