# Four stalls in 20,000 seeds

Seeds 26000001 to 26020000 ran on commit 0a0ab24b, after the failure detector, demotion, merges, tails and loop migration. None gave a wrong answer.
A seed replays only on that commit.

| Seed | Symptom | Cause |
|---|---|---|
| 26001520 | No working leader for 3 s | The monitor's error: the leader committed throughout. It now counts commits as progress. |
| 26006458 | The same | The leader's rows were damaged, so it could not send the snapshot that its only connected follower needed. That follower refused its vote to the intact voter while it heard a leader. Such a leader now steps down and does not campaign for 2 s. `DamagedStoreTest` |
| 26018995 | The same | Several shards sent their catch-up windows over one link, whose queue dropped most of them, and each rejection repeated a whole window: the follower gained 13 entries in 3 s. A lost request now halves the window. `ReplicationTest` |
| 26010304 | A drained broker keeps a replica | Open. It has no rows, and belongs to a shard that was merged before the broker restarted. Probably it was created before the broker had the metadata, and nothing removes it. |

Seed 24101135 on 5c1e76de reported missing state changes, which was the checker's error: it read the final states while a client was still connecting.

Each fix's scripted test fails without it. The two seeds cannot confirm them, since a fix changes the run before the stall.

Seed 27001297 on 61836076 found another stall: a candidate with a full disk could not flush its term, won the votes twice, and so restarted the others' timers twice.
It now skips the next election. `ElectionTest`

## What the fixes exposed

| Change | Exposed | Fix |
|---|---|---|
| A hung replication connect is repeated after 0.5 s instead of 4 s | With slow handshakes, the close of each discarded attempt deposed its sender's leaderships. | The close of a connection that carried no frame is ignored. `ConnectivityScenarioTest` |
| The smaller window changed the timing of `FullDiskScenarioTest` | A follower accepted 870 KB in two ticks on a 4 MiB disk, before its leaders heard of its reserve. No checkpoint then had room to free the WAL. The unchanged code passed 13 of 13 seeds. | Beyond three quarters of its reserve, a follower takes one request or 16 KiB per shard and tick. |

After that fix, another seed ended with outputs that wait for a full shard. That state is documented, so the comparison of replicas now accepts it.

## Later seeds

[The next stalls](stalls-after-demotion.md) have their own entry.
