# Upgrading one broker at a time

## Problem

Every release raised the lowest protocol version together with the highest, so an upgrade stopped all brokers and all Java clients. Three properties of ef950c09 made
a mixed cluster unsafe: its leaders rewrite key and queue rows without unknown fields, it discards unknown fields of requests, and it closes a connection on an unknown request type.

## Options

| Question | Option | Result |
|---|---|---|
| What selects a format? | The connection's version | Rejected. A row or a forwarded transfer outlives its connection. |
| | A level that the controller stores | Chosen |
| How many steps? | One | Rejected. A follower could store a new row and then be rolled back before it learns the level. |
| | Required version, then level | Chosen |
| May a broker be down? | Yes, since its peers refuse it later | Rejected. Two old brokers with a shard's majority need no peer, and would serve new requests without their new fields. |
| When is a directory marked? | At finalization, so that a rollback keeps its files | Rejected. Every change of a local format would exist twice until then. |
| | At the first start; a rollback copies from the peers | Chosen. A single broker needs a copy of its directory. |
| How does a client learn the level? | From its connection's version | Rejected. A connection from before the upgrade would keep the old level for ever. |
| | From a routing response, asked when a feature is first used | Chosen |
| How does a shard log it? | A value that its code reads beside the catalog's | Rejected. There would be two ways to ask. |
| | A new leader waits until its catalog has the logged level | Chosen. Deletions already work this way. |
| Helm | A value that finalizes in a hook | Rejected. With `--reuse-values` it would also finalize the next release. The chart prints the command. |

An old broker's open connections are checked at each frame instead of being found and closed. A confirmation then needs no round through the event loops.

A broker treats a peer's `UNSUPPORTED_VERSION` as `UNAVAILABLE`. The code is final, so one outdated address would otherwise end requests that another replica could serve.

A refused `UpgradeCluster` needs a ticket. Otherwise a delayed copy could finalize later, while the operator plans a rollback.

## Results

`RollingUpgradeTest` replaces three brokers of ef950c09, rolls one back to an empty directory, and kills the controller's leader between the two steps.
In its first run, that release's client made 23,232 sends with two commits each, without an error. The longest time without any output was 143 ms, on a shared machine
and over all keys, so it is no bound for one shard.

Two checks ran by hand, with ef950c09's own tools starting the new brokers:

- Its conformance and contract tests (43, with its Java, Python and TypeScript clients) passed against a cluster at level 4.
- Its `tiller chaos` passed twice for 120 s on two old and two new brokers, with kills, pauses, partitions, power losses, emptied and rolled-back disks, splits and moves.

`tiller scenario rolling-upgrade` replaces three brokers under 10,000 sends/s of the main job, from the new client. In one run on an idle machine, no queue stalled for over 312 ms.

The Java client first recognized an old leader's refusal of a timer, TTL or deferral by its text. It now confirms the level before it sends one, which costs one request per client.
