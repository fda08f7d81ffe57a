# Bootstrap and broker identity

## Problem

Creating a replica with an empty log is correct exactly once. Done again on brokers that lost their disks, it can yield a
quorum that serves an empty shard. Yet an emptied broker must come back with its command line unchanged, also while the
controller is down, and an interrupted `cluster init` must be safe to repeat.

The options below were rejected by reasoning. `BootstrapTest` scripts the interleavings against the chosen design.

## Options

| Option | Why not |
|---|---|
| A `--bootstrap` flag or an initial member list in the configuration | It is still there after the disk is replaced. |
| Start one replica of each shard and grow it | Until it has grown, a send is reported saved from a single disk. |
| An init request with a random cluster ID and no further guard | Two coordinators, such as a retry through another broker, each see empty brokers and form two clusters. A delayed order also reaches a broker that was emptied since. |
| Bind each order to the target's process incarnation, and derive the cluster ID from all incarnations | This was the first plan. It stops the delayed order. But if one broker restarts between two attempts, their cluster IDs differ, and both orders are valid on the others. |
| **A nonce per attempt, and the first broker as arbiter** | Chosen. |

## Design

1. The coordinator asks each named broker for a promise. The broker draws a nonce and keeps it in memory, so a restart or
   a later attempt invalidates every earlier order.
2. If a broker already has metadata, the coordinator takes the newest copy. It continues only if the fingerprint of the
   request (addresses and replica count) matches. Otherwise it plans a new cluster.
3. It sends the order to the first broker alone, which accepts one cluster ID, and then to the others.
4. An order creates only the shards whose record says that no leader was ever reported. Repeating the command on a
   running cluster therefore creates nothing, even on an emptied broker.

For about one heartbeat after its first election, a shard is running while its record still awaits bootstrap. A repeated
init in that interval can recreate a replica on a broker that was also emptied in it. That replica is unverified, like any
rolled-back disk, so the restart rule covers it.

The coordinator first gave up an attempt when any broker was silent for 1.5 s. With 200 starting JVMs on 18 cores, no
attempt completed within the client's timeout, although all 200 had joined. It now retries each broker separately.

## Joining

A broker without data fetches the metadata from a seed, asks the controller to list its address, and reads its ID from the
metadata. It falls back to the seed's copy only when the controller does not answer. The order matters: a stale seed may
list an ID that has been removed. Adopting that ID is safe, but the broker would exit as soon as it learned of the removal.

The address is the identity, so a broker refuses a data directory that was written under another advertised address. The
same check keeps a copied data directory from running as a second process with the same ID.

## Two deadlocks that the simulator found

Both came from treating the saved metadata cache as a hint that may be 5 s old.

1. The controller moved to a new broker, and all brokers lost power. Every cache named only the old replica, so no heartbeat
   reached the controller, not even its own broker's. An agent now also asks its own broker, and the controller's broker
   offers its metadata to brokers that send no heartbeat.
2. A broker joined, became a voter of the controller and was emptied, and the other voters restarted. The election needed
   the new broker, but no cache listed it, so it could not get its ID back. Brokers now save the cache at once when a broker
   joins and report that in their heartbeats. A move starts only when a majority of the shard's voters has done so.
