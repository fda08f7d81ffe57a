# Runs and mixed commits escaped the admission of large outputs

**Found by** a model tester, on release 0.5.0 with three brokers whose disks wrote 40 MB/s. There was no fault, and no producer exceeded the peak. A queue beside the load was offered 500 sends/s.

1. Four workers drained 200 keys each, and gave every message an output of 13 KB. They made 450 commits/s, the other queue saved 6 to 50 sends/s, and thousands of its sends failed. Release 0.4 did the same.
2. With an output of 64 KB in every second commit, that queue saved 6 to 80 sends/s in one run, and 430 in another.

**Cause.** A worker sized its runs by time alone, so fast handlers got 256 messages and staged 3.3 MB each. The broker charged a grant the excess of an earlier commit, whatever its length,
and one ordinary commit ended that prepayment. Grants were thus cheap, and their commits arrived together, far beyond the delay that admission aims for. Admission fell to its minimum for every queue.

**Fix.** A prepayment is per message, and follows the share of commits that amplify. A worker's runs share its commit window. While a shard's admission is limited, a run may prepay only a burst.

Each row is one run of 60 s on a loaded machine, and adds to the one above.

| Build | Case 1: commits/s; the other queue's sends | Case 2: the other queue's sends |
|---|---|---|
| Before | 450; 6 to 50/s | 6 to 430/s |
| Prepayments per message and by share; runs share the worker's window | 1,100; 116/s | All |
| The broker shortens runs under a limit | 1,370; all | Not repeated |
| For comparison, `maxRunLength(1)` | 2,460; all | |

**Wrong guess:** that the worker's rule would do. A throttled worker holds few leases, so each of its runs got most of the window, and one such commit occupies that disk for 100 ms.

**A regression in the first fix.** It counted each message's state too, to bound the worker's heap, although no run had exhausted that. A second model tester showed that hot keys with states of 16 to 64 KiB became 4 to 22 times slower
and wrote at least five times the bytes, since every short run carries the whole state. States no longer count (`RunLengthTest.largeStatesShortenNoRun`).

**Costs.** A hot key with large outputs gets shorter runs. Runs still make fewer commits than single messages in case 1, at the same bytes in the log; we did not trace why. The main job's outputs are as large as its messages, so neither rule applies to it.

**Tests.** `RunLengthTest`, and in `FlowControlTest` `grantsPayTheExcessIfEverySecondCommitAmplifies` and `amplifyingRunsShortenOnlyWhileAdmissionIsLimited`.
A test had required that one ordinary commit ends the prepayments, which was the bug. Its replacement requires that a single or rare large commit causes none.
