# A full disk

## Problem

Only sends were refused on a full disk. Two queues whose commits each output two messages to the other used the reserve as
well. On three tmpfs volumes of 1 GiB, a broker of 07bf5f9 then halted with `ENOSPC`. Refusing all commits is no answer,
because commits are what frees space.

## What to refuse

Only the last option was built; the others were rejected by reasoning.

| Option | Fault |
|---|---|
| Commits with outputs or state | No pipeline drains. |
| Commits that store more than they delete | A pipeline stops at the first output that is larger than its input. Commits of equal size still fill another broker. |
| One growth allowance per shard | An amplifier uses it up, and every pipeline through that shard stops. |
| **One allowance per queue, which the queue's commits return** | A queue whose states really grow stops until space is freed elsewhere. |

The allowance is 64 KiB per queue and 4 MiB per shard, in the leader's memory. A destination names the queues without allowance in
its transfer responses. A lease records the sizes of its messages only on a full disk, so the main job pays for a few flag reads.

## What failed on real volumes

| Version | Load | Result | Change |
|---|---|---|---|
| Transfers always stored | 128 concurrent commits of 10 MB, 1 GiB volumes | Decided outputs overran the reserve. Two brokers had more rows to flush than free space, and never recovered. | Below three eighths of the reserve, transfers wait in their outbox. A full disk also bounds its outbox and its uncommitted bytes. |
| Memtables of 1/256 of the volume | Twenty outputs of 200 bytes, 512 MiB volumes | Compactions read up to 22 memtables each and ran concurrently, so they met `ENOSPC`. RocksDB then reports `CompactionTooLarge`, for which the Java binding has no code; the broker halted. | That status counts as a lack of space. Half of the reserve now holds 64 memtables: the default is 8 GiB, and memtables shrink on volumes under 32 GiB. |
| Snapshots refused below half of the reserve | Found by reasoning, from the levels at which volumes settled | Amplifiers stop exactly at that level, so no replica could be rebuilt, and a waiting shard cannot be purged. | The snapshots of an unavailable shard may use seven eighths of the reserve. |

## Result

Three brokers on tmpfs, one run each on a shared machine. After the amplifier had stopped, all brokers were killed and restarted,
a two-stage pipeline drained 3,000 messages, and the amplifier's queues were purged or deleted. No broker halted, and the
remaining messages matched the commits.

| Volume | Each commit stores | Free when full | Pipeline drained in | Sends resumed after |
|---|---|---|---|---|
| 512 MiB | 20 outputs of 200 bytes | 53 to 58 MiB | 18 s | 12 s |
| 1 GiB | 10 outputs of 1 MB | 127 to 144 MiB | 19 s | 4 s |
| 1 GiB | 2 small outputs and a state of 200 kB | 102 to 106 MiB | 22 s | 3 s |

In the first run a file took all remaining space before the restart. The brokers started and listed their queues.

## Bursts

Free space was sampled once per tick, and a simulated amplifier that used the whole reserve in 0.4 s left brokers with more to flush
than fitted. `FullDiskScenarioTest` now runs it with four times as many handlers.

| Change | Result |
|---|---|
| An entry counts twice its size from its admission, and a peer's report applies at once | Four of eight seeds still stopped. |
| A source takes no outputs behind a deferred transfer, a transfer on a full disk has 64 KiB, and the destination decides when it stores one | None stopped. Outboxes had grown by 1 MiB per stream, and one transfer then doubled that. |

Three real brokers on 1 GiB volumes, with 64 concurrent commits of 5 MB, never had less than 135 MiB free in one run, and no write
failed. Sends resumed 3 s after the purge.

## A follower that has missed more log than fits

It stored the messages and never reached their deletions. It now ignores its leader, which releases the log of a silent follower
and then sends a snapshot. A flag in each frame would do the same, but the leader would resend its window at every tick meanwhile.
Checking the level before each request failed on one seed of eight, so the request's own size counts too.

## Volumes that 07bf5f9 has filled

Its brokers exited with 5 to 45 MiB of 1 GiB free, and 385 to 513 MiB of WAL. Upgraded brokers started but could not flush, and no
purge worked. Much of that WAL was spare, so the WAL now deletes spare segments when space is scarce. Both clusters then accepted a
send about a minute after their start, purges included. One first had to send a snapshot to the broker that had exited first.

## Open

- A volume of 07bf5f9 with no free block has no ballast file, and must be enlarged. So must one whose unflushed rows exceed its free
  space and spare segments.
