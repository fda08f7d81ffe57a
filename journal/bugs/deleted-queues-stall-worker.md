# Deleting some of a worker's queues stalled its others

## Symptom

While 30,000 queues of one Java worker were deleted, a message of its remaining queue waited for up to 49 s.

## Cause

One deleted ID failed the shard's whole subscription. The failure named no queue, so the worker asked the controller about every queue of that
shard. By the time it subscribed again, further queues had been deleted.

## Fix

A shard accepts a subscription that has at least one live queue, and serves those. Within a second it ends the subscription with
`QUEUE_NOT_FOUND`, as an older client expects, and lists the deleted IDs, so that the worker verifies only their names. A receive is still refused at once.
The worker reports a missing queue once, instead of at every repeated lookup. Python and TypeScript workers have one queue each.

| Rejected option | Reason |
|---|---|
| Only list the IDs in the refusal | The next request is refused too, while deletions are under a round trip apart. |
| Keep the subscription open through a deletion | Grants that wait for reads would need cancelling by queue, and the packed status a list of IDs. |

## Test

`AdminTest.subscriptionWithADeletedQueueServesItsOthersAndThenReportsIt`. On three processes, a message of the remaining queue now waited at most 64 ms during 30,000 deletions.
