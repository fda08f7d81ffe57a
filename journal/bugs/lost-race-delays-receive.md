# A receive that lost a race took 4 s to return nothing

**Found by** a model tester. The [wait for a reported backlog](receive-empty-despite-backlog.md) introduced it.

**Symptom.** With nine competing receivers and no fault, 4 of 8,764 receives with a wait time of at most 100 ms took about 4 s.

**Cause.** A shard reported a backlog to a receive that had no credit there, and a competitor took it before the credit arrived. The shard reported
the end of a backlog only to those that had credit at the time of its report, so the receive waited for a grant.

**Fix.** When a receive that knows of a backlog adds credit, the shard also tells it of that backlog's end.

**Cost.** One response per lost race.

**Test.** `DeliveryTest.receiveLearnsThatItsBacklogEndedBeforeItsCreditArrived`
