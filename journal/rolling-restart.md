# Rolling restarts

## Problem

A rolling restart may stall no queue for more than 250 ms. Handing over leadership before the exit was not enough: the
first run of `tiller scenario rolling-restart` stalled for 541 ms. The per-second latencies placed the stalls not at the
first handover, between warm brokers, but wherever a broker that had just started became a leader. A follower only applies row
mutations, so that JVM had never loaded or compiled the queue service.

## Options

| Option | Outcome |
|---|---|
| Class data sharing, or loading all classes at startup | Not tried. By reasoning it removes the class loading but not the interpretation. |
| A scratch broker with its own directory and port at startup | Not tried. It would cover the most code, but adds a socket, files and new ways to fail at startup. |
| `LeaderWarmup`: 1,000 messages through two queue services in memory | Kept. It took 1.2 to 3.1 s on a busy machine, in parallel with recovery. |
| One new leadership at a time, in the handover and in balancing | Kept. The longest stall with the warm-up alone followed three transfers within 0.5 s to a broker that had run for 2 s. |

## Measurements

| Version | Machine | Sends/s | Longest stall |
|---|---|---|---|
| Handover only | Shared, load average 26 | 5,000 | 541 ms |
| With the warm-up | Shared, load average 67 | 5,000 | 792 ms |
| With the warm-up | Shared, load average 71 | 10,000 | 847 ms |
| With the warm-up, on tmpfs | Shared, load average 81; overloaded before the first restart | 10,000 | 3,290 ms |
| Both changes | Idle | 10,000 | 209 and 203 ms |
| Both changes | Idle, but the host withheld 132 CPU seconds | 10,000 | 348 ms |

The rows differ in their machines as much as in their code, so they do not show what either change gains by itself.

`broker-loss` once stalled for 1,437 ms after balancing gave a leadership to an emptied broker 1.3 s after it had joined. The
exact cause was not found. Balancing now waits 2 s after a broker's last unverified replica, and two later runs stalled for
440 and 288 ms.
