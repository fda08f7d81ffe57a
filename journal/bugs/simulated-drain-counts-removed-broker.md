# The stale-leader fault counted a removed broker

**Found by** the simulator, with seed 44002563 on 28f853cc.

**Symptom.** "A request never completed": the fault repeated a drain that the controller refused, rightly, because two brokers would remain for three replicas.

**Cause.** The test was wrong. Broker 3 was removed while it was down. It restarted at 8.7 s, while no connection could be opened until 14.9 s, and learned of its removal at 17.0 s. At 15.0 s the fault counted the running machines, broker 3 among them, and so added one broker too few.

**Fix.** The fault does not count a broker whose ID is missing from the controller's status. No timeout or check has changed.

**Test.** The seed, replayed on its commit with this change, reaches the stale-leader fault and passes.
