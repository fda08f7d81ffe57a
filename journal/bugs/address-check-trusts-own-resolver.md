# The check for a duplicate address trusted the broker's own resolver

**Found by** a model tester, in the fix for [duplicate addresses](duplicate-address.md).

| Symptom | Cause | Fix |
|---|---|---|
| An emptied broker halted as a duplicate while its host name still resolved to an IP address that another broker had taken. | Any other incarnation counted, and `IdentityCheck` needs a metadata cache. | The request names the address, and a broker that advertises another one refuses it. |
| A cloned machine ran beside the original, and kept it `up` after its death. | The clone resolved its host name to itself. | Once it knows its peers, a process has one of them ask the address too, until one gets an answer. |

**Rejected.** Comparing incarnations in heartbeats: a clone of the controller's leader sends none until the original dies.

**Cost.** Two more requests after each start, which do not delay it. A clone therefore has the ID for about a second, as an unverified process.

**Limit.** A clone that starts while the original is down runs until the original returns: it cannot be told from a broker whose
host name has yet to reach the peers' resolvers. The status used to list it without a fault. The peer now answers `CONFLICT` if the address does not answer, which differs from
a peer that is down. Until a peer reaches it, the broker counts as down, and the status says why. Only naming the fault was not enough:
a model tester showed that the clone still prevented the repair of the original's replicas.
A first version reported the first such answer, and so marked a restarted broker while the peer was still in its reconnection backoff. The answers must last for the broker timeout.

**Test.** `AddressCheckTest`.
