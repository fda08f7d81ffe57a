# A delayed connect passed the simulator's isolation of a broker

**Found by** seed 45007509 on 4ef0607b: the controller did not answer after a restart during `LastingDemotion`.

**Cause.** The simulator's error. An earlier fault had delayed connects by 7 s, and their arrival times were drawn before the broker was isolated. Their pre-votes arrived 3 and 6 s into the isolation, so the leaders rightly
promoted that voter. The restart came 0.15 s after the second promotion, which is the [known window](../../README.md#known-issues) before a demotion and not the state that the fault is meant to test.

**Fix.** That fault starts once the delayed connects have arrived. Its check, its limits and the timing of the other faults are unchanged.

A model tester confirmed the cause from the trace.

**Test.** The seed is in `failed-seeds.csv`. It still runs that fault, but now draws other brokers.
