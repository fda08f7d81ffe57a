# The simulator

## Design

The choice was between simulating state machines only and running whole brokers. Whole brokers were chosen: most of the risk
is in the glue (recovery, snapshots, splits, client retries). A seed costs about 0.13 s of CPU and 70,000 events once the JIT has
finished, which itself takes about a minute of CPU. The first estimate, 1 s per seed, was all compilation.

The network is TCP-like: ordered streams that a partition delays and a reset cuts. Only replication frames and transfers are also
dropped or repeated, because their protocols claim to survive that. A client may rely on a refused attempt staying refused, so
repeating its requests would test a promise that TCP already keeps. A late copy instead arises as it does in reality: one connection
stalls, its client repeats the request on another, and the first still delivers what it holds.

There are 3 to 36 keys, and commits have up to three outputs over two further hops, so that an output's consequence often meets
its sibling at one key. That is what catches held outputs that are released early.

## What failed seeds showed

Seed numbers are those of the code at the time.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 174 and about 1% of all | A delayed message never became due | Test: a wall clock stayed an hour behind. The contract allows the delay. | Clock jumps end like other faults. `ClockScenarioTest` keeps a wrong clock and requires everything else to progress. |
| 182 | The controller deadlocked | A stale saved metadata cache | See `bootstrap.md`. |
| 4065 | A split's new half never elected a leader | A disk was full before its first replicas were durable, so they restarted empty, and stayed marked so after a snapshot. A second disk was then damaged. | An installed snapshot ends the empty status. |
| 24293 | A key was parked although its queue had a dead-letter queue | A stale catalog after a restart | In the queue service |
| 32936 | The controller deadlocked | A new voter lost its disk before any durable cache knew its ID, so it could not rejoin, and the election needed it | A move waits until a majority has saved the new broker. |
| 34718 | A message looked lost | Queue statistics silently omitted a queue that a stale catalog did not know, so the run ended early. Replayed with a later end, the message was delivered. | Statistics answer `STALE_METADATA`, and the run checks twice that it has drained. |
| 37686 | Workers never returned | Test: a restarted client's only seed broker had been removed. | Clients get the current brokers. |
| 86221, 86246 | A restarted follower never heard from its leader | The leader's link to it was unwritable when it lost power. Only a send started the link's timeout, a later confirmation cleared it, and nothing is sent on an unwritable link. | Finding the link unwritable starts the timeout too (`ReplicationLinksTest`). |
| 8901, 91323 | A split's new half never elected a leader again | A broker that had missed the split accepted the snapshot offers of both halves before the task that reports the skipped split ran. That task then did nothing, so the new half's replica stayed empty. The sender's disk was erased during the transfer, which made two empty voters from one damaged disk. | The task marks such a replica unverified, as a restart would (`SplitAndMoveTest`). |
| 89076 | No queue could be created any more | Removals of brokers raised the tombstone horizon, and nothing confirmed it. | A refused creation starts the round (`QueueCatalogTest.queueCanBeCreatedAfterRemovalsOfBrokersHaveDiscardedATombstone`). |
| 94869, 98172 | A shard never served again | A repaired leader stayed damaged until its last entry was applied, whose quorum needed a snapshot from it. | Only its service waits (`DamagedStoreTest.repairedLeaderSendsTheSnapshotThatItsUnappliedEntryNeeds`). |
| 202757, 310307, 312338 | A stale state, or two empty voters | Test: two disks were damaged at once. After a power loss with slow handshakes, every broker had its ID but was still checking its address. None listed a replica, so "all voters are verified" was true. | The injector requires that each broker's replicas run (`InspectorScenarioTest`). |
| 501504, 502655 | The controller stopped during a lasting fault | Test: a graceful restart ended after its nominal duration, so one broker restarted while another was paused. | Lasting faults wait for pending handovers. |
| 2000761, 2001188, 2006607, 2015186 | A voter was never verified | Snapshots restarted for as long as traffic ran. | See [its entry](bugs/throttled-snapshot-restarts.md). |
| 2005300 | An entry exceeded the limit | One page of 60 due messages moved in one batch. | See [its entry](bugs/due-page-overfills-batch.md). |
| 3014371 | A shard did not answer for 10 s of a lasting partition | Test: the partition began while a needed voter was 566 entries behind, with 1 KiB in flight. It answered after 17 s. | The fault waits for lagging voters, which must catch up under traffic. |
| 3016872 | Two leaders in one term | Test: a second former member was restored 101 ms after the first, which still had outdated metadata and so counted as damaged. | The fault waits for that metadata. No broker could refuse instead: the three, cut off from the others, look exactly like current members after a power loss with one old disk, which must resume. |
| 4001734 | An emptied broker never rejoined | Test: its other seeds had been removed, although the manual requires two running ones. | A start adds members to the seeds until they include two. |
| 4019251 | An entry exceeded the limit | Test: a split into eight parts must copy the shard's row and watermarks for each child in one entry. | The check allows the measured size of those copies, in split entries only. |

A wrong turn: after seed 4065 the injector briefly refused disk damage until all first replicas were verified. A review showed that
the condition was never true and had only shifted the schedules, so it was removed.

The write buffer, the Raft core and the queue service have seeded tests of their own, which found their bugs before the whole
system first ran; see their entries.

## Faults that testers had to aim

Model testers found bugs on a commit that passed 40,000 seeds. Each addition below has such a bug as a planted one.

| Addition | Planted bugs | What it took |
|---|---|---|
| Late requests | `late-request-accepted`, `purge-step-has-no-cutoff` | Holding random frames caught the first in 1 of 300 seeds, so administrative writes are held more often. The second was missed in 1,000 seeds, until the purge had its own connection and a timeout below the silence timeout. |
| A stale leader, and former members with erased or restored disks | `snapshot-ends-empty-status`, `former-member-counts-as-unverified`, `former-member-supports-stale-leader` | The brokers are drained, so their disks hold no current replica. `LogMonitor` sees a second history even if no client uses it. The first two were caught alone until the fix for the third also prevented them, so their patches now include the third. |
| A lasting one-way partition | `pre-vote-cancels-every-campaign` | Progress is required during the fault, so no other may overlap it. |
| Reads across a deletion | `transfer-ignores-deletion`, `redrive-ignores-deletion` | A client cannot tell whether a message was stored before or after the deletion, so the check reads the log. Stalls at random times missed both in 200 seeds. `DeletionActor` now slows the reads itself. With tails, its target was always resident, and the second bug survived 480 seeds. With the actor in every seed, a target that gets no sends caught it in 1 of 60, and four sources in 0 of 60: most deletions ended before the read began, or after it. Stalling the reads during the deletion caught it in 6 of 40. |
| A limit on entry size | `batch-gate-stays-open` | The real limit is far above any simulated entry. The check allows a full batch, twice the largest request and 4 KiB. |

The first drain under traffic did not end in one seed. It had drawn 8 KiB of retained log and 82 ms per snapshot chunk, so the log was
replaced between two chunks and every transfer restarted. Traffic stopped 20 s into that fault until [the restarts](bugs/throttled-snapshot-restarts.md) were fixed.

Raising the share of bit flips that corrupt the whole store made quarantines frequent enough for the fixed sample, but at the cost of
flips in the log. The share is 20% again, and a corrupt store is also a fault of its own.

## Seeds 5000001 to 5020000 and 6000001 to 6020000

The first range had one failure on f4ec2409: 5018905, in which an only controller replica awaited a removed broker. That is fixed.
The second had eight on c3280b20, all of progress. Seven are an [interrupted join](bugs/interrupted-join-stops-sole-controller.md).
In 6003844, the check during a lasting partition visited 19 shards in turn. Each answered within 2 s, but the sum exceeded its 10 s.
`ShardProbe` now asks all shards at once, with the same timeout, and that schedule passes.

Waiting for lagging voters (seed 3014371) had removed a case. Half of the partitions that find one now start at once, with 60 s to serve.

## Seeds 8000001 to 8020000

Two failed on 98bf1572. 8013431 is [a bug of the recovery](bugs/relocated-entry-counts-as-lost.md). In 8019322, an emptied broker's only other seed was the leader
that the fault kept paused, although the manual requires two running ones. That leader no longer counts as a seed, and the schedule passes.

## Seeds 9000001 to 9060000

Eight failed on 0286bd78, none with lost data or a wrong answer.

| Seeds | Symptom | Cause |
|---|---|---|
| 9002803 | A shard did not answer | [A damaged record emptied other shards' replicas](bugs/relocated-entry-counts-as-lost.md). |
| 9012968, 9013723, 9051723 | An entry exceeded the limit | [Copies of the shard row](bugs/barrier-calls-overfill-batch.md), 41 in the last seed. |
| 9035492, 9043217, 9049870 | A request never completed | Test: [two faults drained too many brokers](bugs/simulated-drains-overlap.md). The stale-leader fault still catches its three planted bugs, with seed 51. |
| 9047239 | A queue had ready messages and no workers | Test: the only seed of both clients was removed while they were cut off from it, although the manual requires a running one. No routing response to them had named another broker. |

While the queues drain, a client now restarts with current seeds if its seeds and the brokers of all its routing responses have been removed.
The network records those responses, so a client that forgets or ignores an address still fails the run (`WorkloadTest`).

Seeds 9043217, 9047239, 9049870 and 9051723 each pass on 0286bd78 with only their fix applied.
