# Clients could take the relays of brokers

**Found by** the `guards` tester, a model, as a lead. It was confirmed by a unit test only.

**Cause.** Clients and brokers shared one limit of 4,096 relayed connections, so idle clients could keep a broker from routing around a failed link.

**Fix.** Each of the two has that limit.

**Test.** `RelaysTest.clientsCannotTakeTheRelaysOfBrokers`.
