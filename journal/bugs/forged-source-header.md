# A sender could choose where a redrive puts a message of 0.1.0

**Found by** the model that wrote [the redrive](../redrive.md).

**Symptom.** A token that could send only to a dead-letter queue set `tiller-source-queue` on 0.1.0. After the upgrade, an operator's
redrive moved that message into the named queue, on which the sender had no right.

**Cause.** A row of format 1 has only the header, with the same bytes whether the broker or a sender set it. The header counted if the
named queue had this dead-letter queue, which is true of every team that shares one.

**Fix.** The header never selects a destination. The redrive skips such a message and says that it needs a target queue.

**Cost.** Genuine dead letters of 0.1.0 need a target too. A dead-letter queue with several sources should be redriven before the upgrade.

**Test.** `RedriveTest.forgedSourceHeaderOfFormat1SelectsNoDestination`.
