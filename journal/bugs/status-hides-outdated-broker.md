# The status did not name a broker that an upgrade had missed

**Found by** a model tester, with one broker of an earlier protocol version beside a waiting controller.

**Symptom.** `cluster status` printed only `UNSUPPORTED_VERSION`, although every bootstrap address was that of a new broker.

**Cause.** The search for the controller's leader reached the old broker, whose refusal has no address. The command asked each broker only after `UNAVAILABLE`.

**Fix.** The client adds the address and the remedy to that refusal, and the command then shows each broker's view too.

**Test.** `StatusCommandTest`, in which a stub server answers as the old broker.
