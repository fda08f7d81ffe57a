# The dry run of a recovery said that nothing is lost, and the recovery lost a shard

**Found by** a model tester, with one damaged block of a single broker. The recovery kept none of 3,000 messages.

**Cause.** Damage shows only when a row is read, and only the writing of the backup read the messages. After the operator had accepted the list, the command found the damage,
planned again, and with `--yes` continued with the worse plan.

**Fix.** A plan exists only after all rows that it would write or export have been read. Damage that appears after the list was printed fails the command.

**Cost.** A recovery reads the copied shards twice, and a dry run once.

**Test.** `ReplicaChoiceTest.damageOfTheLastReplicaIsListedBeforeAnythingIsWritten`.
