# A healthy message used an attempt because of its client's other work

**Found by** two model testers, with `max_attempts` of 1 to 3.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In Python and TypeScript, an isolated last attempt was dead-lettered when another queue's handler crashed the process. | The two pauses covered one worker. | A client's workers share one `HandlerIsolation`, as in Java. | "an isolated attempt runs apart from the client's other workers" in both, and `ConformanceTest.lastAttemptAfterAnExpiryWaitsForTheHandlerOfAnotherWorker` |
| A graceful close failed the running handlers that used the client, in all three languages. | Calls were refused from the start of the close. | Only new workers are. Other calls are served until the workers have ended. | `SendConformanceTest.handlerCanSendWhileItsClientCloses` |
| A Python worker with fast handlers lost every lease of a later CPU-bound burst. | Leases went to the renewal process only if the handlers that had ended were slow. | They are published after every receive. | `test_leases_are_published_before_the_handlers_of_a_fast_worker_start` |

Starting the process by the lease count, and leaving the rest to its heartbeat, would not do: the handlers that need the process also delay the heartbeat.

A reply that a blocked event loop left unread was [fixed later](unread-receive-uses-attempt.md).

**Cost.** An isolated attempt pauses all workers of its client for up to 10 s. A Python client with over five leases per second of their duration runs the process even if its handlers are fast,
and encodes its leases once per receive.
