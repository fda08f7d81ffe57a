# Revoking grants that a worker never received

## Problem

All 40 commits of one HTTP receive got `LEASE_EXPIRED` within 12 s of a 30 s lease, near a leader transfer on a loaded machine.
51 more transfers did not repeat it. These paths end a lease:

| Path | Can it end a returned lease early? |
|---|---|
| A reconnecting `Subscribe` revokes the grants that it does not list | **Yes.** A request on a connection that the client has closed can be executed after its retry. It then revoked all the retry's grants. |
| The same, when a new leader loads or sweeps a key | Yes, by the same rule. |
| A disconnect | No. It revokes only grants that were never written to the connection. |
| A receive returns late, excess or cancelled grants | No. Each nack names a grant that the caller did not get. |
| Two grants of one key | No. The receive keeps the higher token, and releases nothing. |
| The shard clock | Only if the monotonic clock jumps. A new leader continues from a logged value. |
| Purge, deletion; a nack or a stale state in the same run | Yes, as documented. |

`LeaseScenarioTest` reproduces the first by delaying one path during a transfer. The original run left no trace of its requests, so that
this was its cause is an inference from the symptoms. 1,000 random seeds with the new check for early expiries did not reach it.

## Options

| Option | Assessment |
|---|---|
| Never revoke | Not built. Every lost response would block its keys for a lease and count an attempt. |
| The leader remembers each worker's last request | Not built. It grows with every receive, and a new leader lacks it. |
| Subscriptions are numbered, and each lease records the number | Chosen. It adds 2 bytes to a typical lease row, and survives failovers and splits. |
