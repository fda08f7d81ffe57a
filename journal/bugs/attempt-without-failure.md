# Messages lost an attempt although no handler failed

Found by the `http` and `java` testers, both models.

## Symptom

With few attempts, these were parked or dead-lettered:
- messages that waited in the application's executor when a Java worker closed;
- those of a cancelled Java receive whose client was closed next;
- one whose commit needed a queue's first lookup during an outage of 20 s;
- one whose isolated attempt waited in a Python or TypeScript worker while another message crashed it.

## Cause

In each case a lease expired. A run counted as started once it was submitted. The close did not wait for the receive's returns. The commit
gave up after the lookup's 8 s, as did the return, and the next subscription listed the lease from a stale cache. An HTTP receive could not
ask that an isolated attempt count only from its start.

## Fix

- Stopping a run withdraws its task from the executor. A receive stays registered until its discarded grants are returned.
- Lookups for a commit, and nacks, are retried for `sendTimeout`. A lease whose nack fails is left out of the next subscription, which
  revokes it without an attempt.
- A receive takes `confirms_isolation`. It still needs the cluster's turn, and the worker renews the lease just before the handler.

The `check-broker` tester, a model, then found the same loss in Python and TypeScript after a commit that stayed `OVERLOADED`. They now release
a lease whose commit they give up, as Java does, and retry releases and nacks for `send_timeout`. `ConformanceTest` has that case.

## Rejected

Releasing the isolated lease and receiving again after the other handlers end was not built. A busy queue could return other messages each
time.

## Cost

A new HTTP field. During an outage, `pause` and `close` can wait longer for a nack. A Python or TypeScript worker waits at most half a lease
for its other handlers.

## Test

`WorkerFaultTest`, `LowLevelClientTest.closeWaitsForTheReturnOfACancelledReceivesGrants`, `HttpClientSupportTest`, `IsolationLockTest`, and
the tests of isolated attempts in `test_worker.py` and `worker.test.js`.
