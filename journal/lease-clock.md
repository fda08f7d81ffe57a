# The lease clock

## Problem

A failover must not expire 500,000 leases at once, and repeated elections must not keep a dead worker's lease alive.

## Options

Compared by reasoning:

| Option | Objection |
|---|---|
| Wall clock deadlines | Time without a leader counts against workers, and clock skew expires leases early. |
| Restart every lease at an election | Deadlines bunch up, elections renew for ever, and the new leader must load every lease. |
| A logged shard clock | It needs a tick while deadlines exist. |

The shard clock is one field of a row that every batch writes anyway. A lease that is not in memory needs no timer: its deadline is
checked when its key is loaded.

## The grace

A new leader stops the clock for up to 500 ms while workers reconnect. A total cap per lease would need a field in each lease.
Instead a grace is never longer than the clock has run since the previous one, which bounds all leases at once. A leader also loses
the time since its last logged value, at most one tick.

## Related decisions

- **Delays use the wall clock.** A message delayed by a day should not slip by each outage, or keep an idle shard ticking.
- **The token horizon trails the oldest live lease in memory.** With a horizon by grant time alone, the retry of a commit on a
  12-hour lease would get `OUTCOME_UNKNOWN` at once.
- **A renewal never shortens a lease,** so a delayed copy cannot undo a later renewal that was confirmed.
- **A commit on an ended lease reads its revocation only after its own batch commits.** That proves leadership and makes the row
  readable, so revocations need no cache.
