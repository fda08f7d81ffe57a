# The controller was unavailable for 50 s

**Seen once,** after the controller's broker was killed during the creation of many queues.

**Reproduction.** On three broker processes of a saturated machine, 30,000 queues were created in each of five rounds, and the controller's leader was killed in each.
At 47,000 queues no creation succeeded for 17.7 s, although no broker was down. All three brokers logged that another one had taken over the controller.

**Cause,** from those logs and the code; the blocked loop was not sampled. A new leader applied all metadata in one task. Its loop sent no heartbeat meanwhile, so the followers elected
another leader, which did the same. That the outage of 50 s had this cause is likely, but its logs are gone.

**Fix.** A leader applies 1,024 records per task.

| Queues | Longest gap after a kill, before | After |
|---|---|---|
| 30,000 to 48,000 | 3.3 s, 4.3 s, and the 17.7 s | 6.8 s, 2.1 s |
| 73,000 to 104,000 | 6.9 s, 5.8 s | 2.5 s, 1.7 s |

These are single runs at a load average near 80. A probe that meets a starting broker waits too, which may explain the 6.8 s.

**Test.** `MetadataStoreTest`, which fails if one task applies all records.
