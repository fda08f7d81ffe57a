# Four stalls in 20,000 seeds

Seeds 26000001 to 26020000 ran on commit 0a0ab24b, after the failure detector, demotion, merges, tails and loop migration. None gave a wrong answer. **Three are open,** and have no test of their own.
A seed replays only on that commit.

| Seed | Symptom | Cause |
|---|---|---|
| 26001520 | No working leader for 3 s | The monitor's error: the leader committed throughout. It now counts commits as progress. |
| 26006458 | The same | Open. The leader's replica is damaged, its only connected follower is far behind, and that follower supports no election. Read from the final status, not traced. |
| 26018995 | The same | Open. The leader cannot commit, since its only connected follower is 113 entries behind. Read from the final status, not traced. |
| 26010304 | A drained broker keeps a replica | Open. It has no rows, and belongs to a shard that was merged before the broker restarted. Probably it was created before the broker had the metadata, and nothing removes it. |

Seed 24101135 on 5c1e76de reported missing state changes, which was the checker's error: it read the final states while a client was still connecting.
