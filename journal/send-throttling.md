# Throttling sends

## Problem

At three times the peak rate, commits must stay at 90% of the peak and quiet queues must keep their latency. Sends compete with
commits for the same disk, network and CPU.

## Options

1. **Refuse by backlog.** While batches took over 25 ms, a queue with 256 waiting messages refused sends. Each refusal made the client
   resend its whole pipeline. By reasoning, it would also refuse such a queue for good on any disk or link slower than 25 ms.
2. **Delay by a window** (a1b76fc). The bytes of uncommitted sends adapt to the latency above its recent minimum. Waiting sends are
   served fairly by session, and refused only when memory is full.

`freight.json` at 150,000 offered sends/s, three brokers of 4 cores, one 10 s run each on a busy machine, so only indicative:

| Option | Commits/s | CPU per commit | Disk per commit |
|---|---|---|---|
| Refuse by backlog | 85,721 | 110 µs | 20.3 KB |
| Delay by a window | 96,568 | 89 µs | 14.7 KB |

In one run each, `tiller scenario overload` kept about 60% of the peak with the first option and 97% with the second. The client's
halving of its pipeline after a refusal landed in between, so that gain is not the window's alone.

## What it does not achieve

The quiet queues' p99 in that run was 1.4 s against a target of 100 ms. Batches on the busy shards averaged 10 to 30 ms with peaks above
100 ms, a message passes through four to seven batches in sequence, and splits and leader moves fell into the measured time. A lower
latency target might trade throughput for it; that was not tried. The run also had the bug that serialized each queue's reads
(see `delivery.md`).

On 48 separate machines the window collapsed, so it now has a floor; see `fleet.md`.
