# A move or shrinkage left the only replica on a broker without its volume

**Found by** a model tester, with `--replicas 1` and a broker that started without its volume and later with it.

1. That broker led the controller, which shrank from five replicas to the one on that broker. The mount then hid it.
2. A running move completed on that broker, and the source's replica was deleted. None of 25 saved messages was delivered.
3. Without a controller, the move got as far as the handover. After the mount the shard waited, although its source was complete.

**Cause.** The planner applied its refusals only to brokers that were not yet voters, and commands were sent without any check. The shard's leader continued a
move on its own after the target had restarted. The third case was a cost of [not counting an empty voter of two](empty-voter-of-two.md).

**Fix.** `MembershipDriver` drops its target when one of the target's voters restarts, or first responds after the election timeout. The controller withholds a
move's command if its only target lacks a waiting shard's data or has no recent heartbeat. The planner removes a voter that lacks such data first, which also reverses a
move whose target is already a voter. The quorum rule is unchanged.

**Limit.** A broker for which no shard waits cannot be told from one with a replaced disk. A target that [restarts unnoticed](move-target-restarts-unnoticed.md) needed a second fix.

**Cost.** A move pauses after a target's restart until the controller's next command. A moving shard's leader reads its followers' status once per tick. Neither was measured.

**Test.** `MissingVolumeScenarioTest`.
