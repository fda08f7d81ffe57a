# Consumers that know no timers took one for an ordinary message

**Found by** a model tester. A Python worker of release 0.3 billed an order again when its deadline timer fired. The changelog had only warned of it. Java workers of 0.3 and SQS programs got
timers without a name too.

**Cause.** The shard left out the name for a subscription that could not parse it, and the gateway always claimed that its caller could.

**Fix.** A shard ends a subscription without `accepts_timer_names` when it reaches a timer, with `UNSUPPORTED_VERSION` and no attempt counted. The gateway passes on what its caller supports.

| Option | Assessment |
|---|---|
| Set the key aside for a capable worker | Due timers would fill the memory, or rewrite their rows again and again, and nobody would be told why they never arrive. |
| Tell the HTTP workers of 0.3 from those of 0.4 | Their receives are the same, byte for byte in TypeScript. |
| Require a declaration from every HTTP caller | It would break scripts that follow the documented `timer_name`. |
| Require it from receives with `confirms_isolation`, which the workers of all releases send | Chosen. It is a header, since 0.4 refuses unknown fields. |

**Cost.** Python and TypeScript workers of 0.4 know timers but declare nothing. They get them until feature level 5 and are refused afterwards, so they must be upgraded before the finalization.
Until then, those of 0.3 still get timers too. A queue with only such workers stops at its first due timer. SQS receives [skip timers](timers-starve-sqs-consumers.md).

The gateway first trusted its cached feature level, and a model tester got timers for 30 s after the finalization. A receive of such a worker that is granted a timer now asks for the level, which costs one request
(`UpgradeScenarioTest.workerOfUnknownReleaseGetsTimersOnlyUntilTheUpgrade`).

**Tests.** `TimerTest.workerThatKnowsNoTimersIsRefusedAndLeavesTheTimerToOthers`, which replaces a test that required the old behaviour, and `HttpTimerTest.workerThatDoesNotDeclareTimersIsRefused`.
