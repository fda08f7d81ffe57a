# A slow simulated fleet stalls on repeated commits

**Found by** a model developer. Three simulated brokers at cost scale 20 got 1,000 messages whose commits have 200 outputs each. They made no commit for 120 s, and the verifier counted the remaining messages as lost.

**Result.** No message was lost. The stall sustains itself in the simulator, whose cost model overstates a repeated request. Real brokers did not show it. Nothing was changed.

## In the simulator

The workload is that of `CapacityLimitScenarioTest.backlogOfCommitsWith200OutputsStallsNoQueue`, with more messages. Each cell is one run with seed 1 and a patched simulator.

| Change | 1,000 messages at scale 20 | 600 messages at scale 30 |
|---|---|---|
| None | 1,700 commits in eight minutes | No commit for 54 minutes |
| The costs return to scale 1 after 150 s | All commits within 20 s, **verified** | The same |
| Clients wait 120 s for a silent broker | About 80 commits/s | About 60 commits/s, with stalls of over a minute |
| The frame size is divided by the scale | About 1,100 commits/s | Still stalls |
| A repeated commit's outputs cost a tenth | 500 to 1,500 commits/s | 30 to 560 commits/s |

The runs of the last three rows were ended before they had drained. With 180 messages, the last row's change drained and verified.

**Cause.**

1. A commit leaves its worker's window after 500 ms without a result, so slow brokers get more commits than the window holds.
2. A frame of 256 KiB holds 19 such commits. That constant is not scaled, so one frame occupies a loop for 2.2 s at scale 20. Clients close the connection after 1.2 s of silence, and shards lose their leaders.
3. Clients repeat all unanswered commits after at most 100 ms. The window does not limit repetitions.
4. `FrameWork` charges each copy the whole cost of its outputs, even if the broker only refuses it. During the stall, over 95% of the charged messages were those of commits, and the cores were 70 to 100% busy.

The first three steps are the product's behavior. The real cost of a refused copy was not measured, and the tenth above is a guess.

## On real brokers

Each row is one run of `tiller bench` with three brokers on a loaded machine, and verified every effect. The throttle, by `SIGSTOP` and `SIGCONT`, left each broker 8% of one core.

| Brokers | Outputs per commit | Messages | Commits/s, in intervals of 5 s |
|---|---|---|---|
| One core each | 200 | 8,000 | Mostly 20,000 to 66,000 |
| One core for all | 200 | 2,000 | From 22 to 23,000, rising in every interval |
| Throttled for 150 s | 200 | 5,000 | 18 to 370, and 12,000 in the first interval afterwards |
| Throttled for 45 s | 1 | A backlog of 300,000 | 45 to 450 |

The throttled rate is far below 8% of the normal one, but equally so with one output. We did not trace that.

## Not tried

Repetitions could pass through the window, or back off further. Either changes how every client behaves in a failover, and no real run needed it.

`FleetLoad.finishAndVerify` also stops once the commits equal the created messages. While commits are unanswered, that can be too early, and the remaining messages again count as lost.

**Test.** None in the build. [A patch](simulated-fleet-stalls-on-repeated-commits.patch) adds one that shows the stall at scale 40, restores the costs and verifies every effect. With four seeds, it counted 3 to 6 commits in 20 s and no loss.
