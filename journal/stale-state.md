# A state computed from a replaced state

## Problem

Every message of a run carries the state from before the run. A worker that committed `delivery.state + body` for each lost all updates but
the last, and every commit succeeded.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Omit the state from later deliveries | It looks like an unset state, which loses more. |
| Compare and set on the previous state | It needs a read and up to 256 KiB more per commit. The lease already excludes other writers, so one flag says as much. |
| Refuse with `CONFLICT` and keep the lease | Existing workers do not handle it, so the lease expires and counts an attempt against a healthy message. |
| End the lease and answer `LEASE_EXPIRED`, unless the commit says `chained_state` | Chosen. Existing workers drop the work, get it again with the current state, and reach the right result. |

The lease row records that the state is unchanged, not that it changed, so a partly committed lease of format 1 counts as changed.
