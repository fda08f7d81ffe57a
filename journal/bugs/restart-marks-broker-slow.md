# Two quick restarts marked a healthy broker as slow

**Found by** the `operator` tester, a model.

**Symptom.** After its second restart within seconds, a broker got no leadership or replica for 30 s, and an accepted transfer to it was undone.

**Cause.** `SlowBrokerDetector` took each outage as a delay of 3 s, and the time for which the delay had been high kept running during the second.

**Fix.** A heartbeat carries its process's incarnation. When that changes, the detector discards the broker's samples.

**Rejected.** A flag for a process without a reply would exempt a broker whose replies all time out. Dropping only samples above
the broker timeout would miss a short restart, and hide a broker that is very slow.

**Cost.** One field in the heartbeat.

**Test.** `RestartedBrokerScenarioTest`
