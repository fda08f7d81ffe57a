# Stale metadata and fencing tokens

## Problem

The controller answered a deletion or revocation once every broker that was up had it in memory, or after 3 s. On 07bf5f9,
`StaleMetadataScenarioTest` shows what followed:

- A shard whose replicas were cut off from the controller reported a send as saved, and committed an output, under the old ID of a
  re-created queue. The new queue got neither.
- Brokers that restarted before their next cache save accepted a revoked token, and used a queue's previous `max_depth`.
- A re-created queue has a new ID and usually another shard, whose counter is unrelated: a key's fencing token went from 6 to 1.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Save the cache before answering | It misses a broker that is down, cut off or rolled back, and rewrites the whole catalog on every broker for each deletion. |
| A lease on the cache | Safety would depend on clocks, and sends on the controller. |
| A restarted broker serves no token until it reaches the controller | Sends would depend on the controller after every restart. |
| Only the deleted queue's shards log the deletion | Any shard can forward a send or an output to the old ID. |
| Each shard logs the deleted IDs | It needs trimming, and a second mechanism for tokens. |
| **Every shard logs the metadata version**, and a leader waits until its cache has that version | Chosen: one number in a row that every batch rewrites anyway. |

The price is that one leaderless shard delays the answer, though not the effect elsewhere, and the reuse of that name. A leader waits only
if its cache lacks the version and it reaches neither the controller nor a broker that has it.

100 deletions over HTTP on three idle brokers of one shared machine, in one run each, took a median of 32 ms and at most 55 ms on
07bf5f9, and 37 and 91 ms with the barrier. A round sends one request per shard. It was not measured on a large cluster.

A change of settings first reported success at the barrier's timeout, and its retry, which changes nothing, at once. The queue now records
the version of its last change. Waiting for the current version instead would fail every `PUT` of an unchanged queue during an outage.

## Answers that no shard gives

A broker without a shard's majority logs nothing, and described itself to a revoked token for as long as it was cut off. It now needs a
heartbeat reply from the last 10 s, or the root token. Asking the controller for each request would fail the console in every election.
Routing cannot have that limit without making sends depend on the controller, so a queue lookup no longer includes the settings.

## A deleted ID in a client

Asking another broker after a refusal still failed the first request with a false `QUEUE_NOT_FOUND`. The client now repeats it with the
controller's answer. A producer changes the route keys within the session, whose shard forwards them. Moving the sends to the new
shard's session would need barriers in both directions, which can deadlock.

## Fencing tokens

| Option | Result |
|---|---|
| The queue number in the token's high bits | 31 bits of queue number leave 22 below 2^53, above which JavaScript loses integers. |
| The last token of each deleted name | Memory grows with the names, and format 1 did not record them. |
| **One floor for the cluster**, which each round raises to the highest counter of any shard | Chosen. |

Tokens grow with the cluster's deliveries or [with the clock](bugs/restore-loses-new-outputs.md), whichever is faster, so 2.4 million a second take
over 100 years to reach 2^53. Data of format 1 has no confirmed version, so its deletions cause one round at the upgrade.

## A test that proved too little

The revocation scenario first passed with the leader's wait removed: its producer's session was on a shard whose broker knew of the
revocation. It now also reads a state from the cut-off shard, and fails without the wait.

## A shard without a leader

Rounds ran one after another, so a leaderless shard held back every later version on all shards, and every change waited for every shard.

| Option | Result |
|---|---|
| Skip a shard that has no leader | The controller cannot tell it from one that is cut off and still serves. |
| Store the version on the reachable replicas, and carry it in votes and acknowledgements | It would help only a shard that waits for a restarted replica, and changes elections. Not built. |
| **Each shard follows the newest version by itself** | Chosen. A change is confirmed even if some shard is leaderless at every moment. |
| **A change of settings waits only for the queue's shards,** unless other shards read that setting | Chosen. |

`ControllerIndependenceTest` has both cases. Each was `OUTCOME_UNKNOWN` for as long as the other shard had no leader, and is now answered at once.
Deletions, revocations, quotas, subscriptions of topics and a backup's cut still need every shard, because any shard acts on them.
