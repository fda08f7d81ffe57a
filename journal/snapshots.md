# Snapshots

## Problem

Rows carry no shard ID, so that a split moves nothing. A snapshot therefore has to end up under the very keys that the
receiver's old rows occupy, in bounded memory, and a crash must never leave a mixture that looks like a replica.

## Options

Only the last was built; the comparison is reasoning.

| Option | Cost |
|---|---|
| Stage under another prefix, then copy | Writes everything twice, and the copy is not atomic either |
| Build table files and ingest them | Needs space for both versions, bypasses blob files, and cannot run in the simulator |
| **Discard the replica, then write in place** | The broker holds no copy during the transfer |

The cost is small because a replica that needs a snapshot is behind the committed log anyway. Its tombstone lets it vote, so
the shard survives the sender's death in mid-transfer.

The offer names the sender's first log index. Otherwise a late rejection from before an installation causes a second offer,
which is ahead of the receiver under load, and the receiver would discard what it has just installed.

## Snapshots under heavy writes

A snapshot of one fixed state is useful only while the leader retains the log that follows it. A shard of 3.5 GiB takes 28 s at the
rate limit, in which writes of 160 MiB/s exceed the 3 GiB that are retained. The same snapshot was then sent again and again.

| Option; only the last was built | Cost |
|---|---|
| Retain the log without limit | The shared WAL grows by the whole broker's writes for the whole transfer. |
| The receiver stores the log meanwhile | Space of write rate times duration, which must then be replayed while more arrives |
| Forward applied entries from memory | A receiver that stalls for one flush needs hundreds of MiB of the sender's heap. |
| **Advance to a newer state, and send the log's changes to the rows already sent** | The sender reads the shard's log back from the WAL. |

The transfer advances whenever its state is an eighth of the retained WAL behind. Changes to unsent rows are skipped, a message
that is stored and committed within one read cancels out, and a short transfer is unchanged. In `CatchUpScenarioTest`, 07bf5f9
does not catch up on any of three seeds, and each shard now needs one snapshot. A receiver that is slower than the shard's writes still
cannot catch up; slowing the shard to its speed would let one bad disk throttle clients.

Real brokers on tmpfs, one run each: 500 MB of states, 20 MB/s of sends that rewrite them, 256 MiB of retained WAL and a rate limit of
32 MiB/s. 07bf5f9 installed four snapshots in a minute and was still behind. Now one of 663 MB, with its changes, takes 16 s.

## Bugs that tests found

- **Deadlock on a stale commit index** (`RandomFaultTest`, 1 seed in 1,000). A leader that needed all three voters could not
  commit until the third had a snapshot. The third refused it, because the leader had not applied a split whose child the
  third already held. Replicas now tell a leader of a committed entry beyond its commit index.
- **A learner that could never be removed** (1 seed in 1,500). The entry that added it was overwritten, so its membership
  index stayed above every committed one. A replica without a leader now reports its applied membership.
- **A last chunk with term 0 halted the receiver** (`PeerFrameFuzzTest`), after its checkpoint was durable, so it would have
  halted at every start. Checkpoints are validated before they are written.
- **Snapshots never fitted on a full disk** (`tiller scenario full-disk`). We had assumed that discarding a replica frees its
  space. Every blob file holds rows of all shards, so it freed nothing, and blob collection was off for lack of space.
  Collection now proceeds in steps that fit. A full disk also keeps half of its allocated WAL for followers; it had kept none,
  which turned any lag into a snapshot.
- **Refused offers starved a transfer** (`RandomFaultTest`, 1 seed in 2,000). Idle shards asked for the sender's permits in the same
  order at every tick. Two children of a split took them all and were refused, because the receiver still held their parent's
  old range, and the parent never got one. A released permit now goes to a shard that was denied one.
- **A low rate limit restarted a transfer for ever** (`SnapshotThrottleTest`). It delayed a chunk or its acknowledgement beyond the
  other side's timeout. Both sides now send keep-alives, but only during that delay, so a stalled disk still ends the transfer.

[chaos.md](chaos.md#the-long-stalls) explains why the transfers of an unavailable shard have a larger window and their own permits.

## A replica that is slower than its shard

Its lag can shrink only if the shard slows to its speed or the replica moves. The first lets one bad disk throttle a healthy majority. The controller does the second for a
broker that stays slow, if another has room. No client waits meanwhile, and if the quorum comes to need that replica, the writes wait and it catches up.
`CatchUpScenarioTest.replicaThatIsSlowerThanTheWritesCatchesUp` is therefore still expected to fail; it also checks that the replica catches up once the writes end.
Its delay was 50 ms until the larger catch-up window and the log archive let that replica catch up in four seeds of six; it is now 100 ms.
Snapshots are not its cause: with the same slow disk and no erasure, the replica falls behind too.

Two attempts let a leader hold its batches while a responsive follower lacked over a quarter of the retained log. Each cell is one simulated run of 120 s with 40 sends/s,
and has the slowest send and the seconds in which the shard was healthy. The replica of the first row was also erased, as in that test.

| Delay of one disk | Unchanged | Hold without a limit | Hold for at most 100 ms |
|---|---|---|---|
| 50 ms | 25 ms or less; 11 s | 375 ms; 94 s | 225 ms; 94 s |
| 100 ms | 25 ms or less; 4 s | 2,400 ms; 62 s | 275 ms; 6 s |
| 200 ms | 25 ms or less; 1 s | 6,000 ms; 7 s | 250 ms; 2 s |

Both were discarded. The shard ended healthy only in the first row, and one disk made the slowest send at least nine times slower in each. No other rule can do both:
a replica that stores fewer bytes per second than the shard commits falls behind, so the shard's rate would have to be that of its slowest disk.
`slowReplicaDelaysNoSendAndIsNamedInTheStatus` checks the chosen side.

## Repair of a full broker

With an hour's backlog, a broker has 166 GB. Its replicas come from the four peers that share its shards, of which two lead a third each.

| Limit, by calculation | Time for 55 GB from one peer |
|---|---|
| One chunk of 1 MiB per round trip of 40 ms under load, in two moves | 18 minutes |
| Four chunks, so that the rate limit of 128 MiB/s applies | 7 minutes |
| The same if followers sent too, 41 GB each | 5 minutes |

A transfer now has four chunks in flight. In `SnapshotTest`, with chunks of 256 bytes and a round trip of 40 ms, it sends 731 bytes per round trip instead of 207.
The rate limit spaces the chunks, so they do not queue in front of appends. No transfer of this size was timed.

Brokers have since got [twelve peers](replica-scatter.md).

A scrub of 166 GB takes 11 hours, and began at the first key in every process, so a broker that restarted more often never read its last rows. It now stores its position every minute.
A resumed pass does not count in `scrub.passes`, on which `chaos` relies to know that all rows were read since the start.
