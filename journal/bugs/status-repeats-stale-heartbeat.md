# The status called a paused broker unverified

**Found by** a model tester's script, which pauses a broker as soon as `cluster init` has succeeded.

**Symptom.** Until the broker counted as down, the status said that it had "restarted and its disk is unverified", although its replicas were verified.

**Cause.** The reason came from the broker's last heartbeat, which preceded the verification.

**Fix.** Once a heartbeat is two intervals old, the status says for how long the broker has sent none, instead of the fault that it reported.

**Limit.** A reason can still be up to two intervals old, which is 1 s by default.

**Test.** `BrokerFaultTest.namesASilentBrokerInsteadOfTheFaultInItsLastHeartbeat`.
