# The controller listed itself as waiting after a handover

**Found by** a model tester. In ten handovers among five healthy brokers, 11 of 538 reports had it `WAITING`, and 28 `UNDER_REPLICATED`.

**Cause.** The new leader answered once it had a heartbeat of each broker. Its own broker's could be from during the election, or from before
the followers' first responses.

**Fix.** The [wait after an election](status-after-controller-election.md) also covers a report of the controller's leader without a lagging
follower, within the same bound. The same run then gave 0 such reports of 497.

**Cost.** The slowest requests of that run took 0.63 s, against 0.56 s.

**What remains.** Another shard's handover still shows until its new leader's next heartbeat: 19 of 318 reports around five handovers.
Holding the request for those too was not built: a drain causes many handovers, and its command polls the status.

**Tests.** `BrokerFaultTest.listsTheControllerAsHealthyThroughoutAHandover` and `waitsForTheFirstResponsesOfANewControllersFollowers`
