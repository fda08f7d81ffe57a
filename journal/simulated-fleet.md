# A fleet in the simulator

Runs on 200 brokers showed five causes of tail latency that three brokers do not have. Real processes need a quiet machine, one run at a time,
and 32 cores hold only about 15 one-core brokers. `tiller simulate-fleet` therefore adds a cost model to the simulator, and runs the producers,
workers and verification of `tiller bench` on it.

## The model

A task runs in an instant. Its thread is then busy for the task's cost, and its frames and hand-offs are held until that ends. A broker's
threads share its cores and its disk in slices of 2 ms.

At its peak, a real broker made 5,250 commits/s with 1 core of user code and 1.9 of kernel, or 550 µs per commit. A commit took 5.5 frames,
and by counting hops it has 4 message handlings, 23 KB sent and received, and up to 4 rows. The division among those is an estimate.

| Work | Cost | Multiplied by the cost scale |
|---|---|---|
| Task | 2 µs | No |
| Frame, at each end | 50 µs | No |
| Message in a send, grant, commit or transfer | 28 µs | Yes |
| Network byte, at each end | 6 ns | Yes |
| Row of the checkpoint store | 6 µs | Yes |
| Read of the checkpoint store | 10 µs, and a wait of 100 µs | No |
| Disk byte | 1 ns of the disk | Yes |
| Sync | 50 µs, and a wait of 1 ms | No |

At scale 60, 20 brokers peak at 2,790 commits/s, which stands for 8,400 per broker. Real clusters made 8,500 at 12 brokers and 5,500-6,400 at 48.

## What failed

- **24 brokers at scale 40 and 1,500 sends/s** took 105 s of user CPU for a simulated minute, on a machine with four runnable threads per
  core. The profile was flat. The defaults, 20 brokers at scale 60 and 800 sends/s, took 64 s there, including setup and read-back, so the aim
  of well under a minute was missed.
- **Scaling only the costs.** Windows of several megabytes then held many seconds of work, and a thread handled all arrived frames in one
  pass. Pings timed out, and one flooded queue kept the controller unreachable after six minutes. We now divide buffer sizes by the scale
  and read a bounded amount per connection. The two changes were not tried separately.
- **Simulated files copied themselves at each sync,** which is too slow for segments of 64 MiB. They now consist of pages.

## The five causes

These ran on the brokers of 7320302, before any change to flow control or placement, with seed 1. Rates are sends/s.

| Cause | Options | Result | Reproduced |
|---|---|---|---|
| 1. The throttle holds back idle brokers | A | 4,399/s, p99 0.95 s. It throttled only a shard whose loop was 97% busy. | Not at 3-40 ms |
| | A, `--min-round-trip-ms 1 --max-round-trip-ms 80` | 2,546/s, p99 9.8 s, with the busiest loop at 57%. With `queue.timing.target-queueing-delay-ms=100`: 4,495/s, 0.89 s. | Yes |
| 2. An overloaded shard is not split | `--rate 50,50,50 --flood-rate 0,800,800 --warmup 2 --duration 25` | The flood reached 107/s, then 215/s, with p99 167 s and the median broker at 10% CPU. Splits of its first shard were still started 107 s after it began. The quiet queues' p99 rose from 0.42 to 2.6 s. | Yes |
| 3. The controller's broker is the worst | `--brokers 48 --speed-ratio 1 --rate 1500 --warmup 10 --duration 10` | It had 37% CPU against a median of 31%, but four others had 37-38% too. | No |
| 4. A slow broker looks lightly loaded | Defaults | Brokers of speed 0.73 and 1.36 led 74 and 81 commits/s, at 42% and 28% CPU. | Yes |
| | B, `--pause 18/30` | p99 0.53 s before, then 7.7 and 3.0 s | Yes |
| | B, `--pause 300/400` | p99 0.53 s before, then 13 and 4.0 s | Partly: it was found slow after 7 s, and on real processes never |
| 5. The balancer never settles | `--rate 1200 --warmup 60 --duration 60` | 16 changes in the second minute, with p99 46 s and the median broker at 56% CPU. At 800/s it settles within 30 s. | Only near saturation |

- A is `--cost-scale 1 --brokers 3 --cores 8 --clients 4 --queues 1 --workers 400 --rate 4500 --warmup 3 --duration 8
  --set control.planner.min-split-operations-per-s=1000000`. The throttle's floor of 4 MB/s was a constant, which a scaled shard cannot sustain.
- B is `--brokers 9 --rate 400,400,400 --duration 15 --pause-at 17`.

The simulated fleet also stops before its machines do, with `--rate 800,1200,1600,2000`:

| Offered commits/s | Reached | p50, p99 | Longest stall | Changes a minute | CPU: median, highest |
|---|---|---|---|---|---|
| 1,600 | 1,600 | 0.34, 0.55 s | 0.6 s | 0 | 36%, 60% |
| 2,400 | 2,394 | 0.52, 3.2 s | 4.6 s | 26 | 56%, 75% |
| 3,200 | 2,787 | 2.1, 46 s | 13 s | 30 | 71%, 90% |
| 4,000 | 2,713 | 11, 44 s | 13 s | 40 | 78%, 98% |

No lease expired in that run, whereas thousands did on the real fleet.

## The scenarios on real processes

Each ran once on the same brokers, on a busy machine, to see whether it shows its fault.

| Scenario | Result | Criterion |
|---|---|---|
| `steady-placement --scale 0.05` | 15 changes in the second minute | 9 |
| `queue-ramp` | p99 25 s, with another cluster on its cores | 200 ms |
| `overloaded-shard` | 21,600 commits/s over 25 s, against 18,400 for one shard | Spread in 10 s |
| `paused-broker-18` | p99 rose from 68 ms to 1.9 s | Twice |
| `many-outputs` | Quiet p99 1.9 s, but no unknown outcome | 100 ms |
| `constant-backlog-15`, `-60` | 57 s and 195 s, which is the whole run | 30 s, 120 s |
| `steady-drain`, without the last tenth of the backlog | 82-120% of the mean; 78-121% with one stage and four queues | 75-125% |

`overloaded-shard` first required 90% of the offered 92,000/s. A queue that was split in advance committed 61,000/s under that load, so the
criterion became three times one shard's capacity. It has since been [made stricter](splits.md#the-criterion).

`steady-drain` passed because it ignored the end of the drain. With the same load in `tiller bench`, 07bf5f9 committed 101,000-132,000/s for 17 s,
and then 89, 80, 62, 43, 39 and 46 thousand. The scenario now judges those seconds too. We saw no swing from 15,000 to 130,000 in successive seconds.
