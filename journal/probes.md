# Probes for load balancers and restarts

## Problem

`/readyz` passed once all of a broker's replicas were verified and had a leader, and served both load balancers and rolling restarts.
One waiting shard therefore removed every broker with a replica of it from the load balancer, although any broker forwards requests
to all shards. It also described the broker that had just restarted, not the one about to stop.

## Options

Only the chosen designs were built. The others were rejected by reasoning, so they have no numbers.

| Question | Option | Outcome |
|---|---|---|
| Can it serve? | It has joined | Keeps a broker that is cut off from everything in the load balancer. |
| | It reaches the controller | A controller outage would fail all brokers, although sends and commits continue. |
| | Its replicas have been verified once since the start | After a power loss with one broker missing, all of that broker's peers fail. |
| | **It reaches the controller or any leader of its shards** | Chosen. While any shard works, its brokers pass. |
| Is it safe to stop? | The old condition | Passes while another replica of its shard is down, when a stop loses the quorum. |
| | The controller's cluster status | A broker counts as up for 3 s after its last heartbeat, long enough for a script to stop a second one. |
| | **Ask the other replicas** | Chosen. One request per replication peer, and one check at a time however many callers there are. |

## What remains

- The answer reserves nothing: two operators can each get 200 and stop two brokers.
- The first check after a peer returns can fail while its connection is reopened. That happened in 5 of 40 simulator seeds, and the
  test that expected the reason "unverified" at once now polls, as the procedure does.
