# Synchronous handlers in Node.js blocked commits and renewals

## Symptom

With a concurrency of 64 and synchronous handlers of 1 s, a worker committed 0 of 197 calls in 200 s.

## Cause

All handlers of a receive started in one iteration of the event loop, so no request left until their leases had expired.

## Fix

Handlers start only in the first 10 ms of a time slice, which all workers of the thread share. After the slice, the loop is left to I/O for 5% of
its duration, at most 200 ms. One `setImmediate` between handlers would not do: a renewal takes two timers, a connection, a write and a read, each
in an iteration of its own. The wait is left out of the cost that sizes runs.

That leaves one call that outlasts its lease, and many that block after the same `await`. So each client also starts a thread with its first lease,
which runs a second `LeaseRenewer` with connections of its own. The main thread tells it of each renewal that it schedules, and the thread takes
over when one is late by a sixth of the lease.

| Rejected option | Reason |
|---|---|
| Renew only from the thread | A bundler drops the thread's entry file, and such a program would then renew nothing. Now it gets a warning, and keeps the time slices. |
| The thread without time slices | The 64 commits of the example would wait 64 s, and so would a signal. |

A handler that never returns now keeps its lease, as in the other clients. Python's renewer is a thread, which needs the interpreter lock: an extension
that holds that lock for a whole lease still loses it, and each of a renewal's system calls waits behind all runnable handlers. One run each, on a loaded machine:

| Worker, with a concurrency of 64 | Lease | Failed attempts |
|---|---|---|
| Node.js, 64 calls of 0.3 s | 3 s | 0 |
| Node.js, 2 calls of 4 s | 1 s | 0 |
| Python, 64 calls of 0.5 s of CPU | 30 s | 0 |
| The same | 5 s | **41** |

## Python

Two remedies were built. Each cell has the extra handler calls for 128 messages, with a concurrency of 64 and 0.25 s of CPU per call: single runs of
at most 70 s, first on free cores and then with the worker on one core. A handler that blocks first sleeps for 0.5 s.

| Remedy | Lease of 5 s | The same, blocking first | Lease of 2 s | The same, blocking first |
|---|---|---|---|---|
| None | 12, 34 | 0, 2 | 126, 173 | 196, 188 |
| Lower `sys.setswitchinterval` to a hundredth of the lease per handler | 0, 0 | 0, 0 | 0, **170** | 0, **177** |
| Start no handler while acquiring the lock is slow | 0, 0 | 0, 0 | 0, 0 (unfinished after 70 s) | **188, 128** |

The shorter interval looked best on free cores. But every waiting thread wakes once per interval, so it cost the handlers 30 to 75% of their speed, failed on
one core, and changed a setting of the whole process. The second remedy was chosen. Its prototype probed before every start; the worker now probes only at
multiples of the safe count, and not at all while handlers take under 20 ms. That form had no extra call with leases of 5, 3 and 2 s on free cores, at full speed.

### Handlers that block first

These pass that check. With 64 runnable threads, one acquisition of the lock takes about 0.3 s, so no thread of that process can keep a short lease.

| Option | Verdict |
|---|---|
| Lengthen each lease by the worst delay of a renewal | Not built. It must precede the contention, so every worker that only waits for I/O would hold its keys for 13 s after a crash. |
| A request that makes the gateway repeat the renewals while its connection is open | Not built. Each receive would need a connection of its own. |
| A forked renewer, which would inherit the TLS context | Not built. It would also keep the application's sockets and memory. |
| Without an executable, a second interpreter with its own lock | Only probed. On 3.13 it imported the renewer, and ran while the main lock was held. Its API is private before 3.14 and absent in 3.11, and no frozen program was available to try. |
| **A new process that renews the leases whose own renewal is late** | Chosen. The parent's lists of leases are its heartbeat, which needs about three acquisitions and may be late by seconds. |

The same 128 messages, blocking first, over TLS on a loaded machine, one run each of at most 70 s:

| Lease | Before: calls, commits, refused commits | With the process |
|---|---|---|
| 2 s | 127, 57, 64 | 128, 128, 0 |
| 0.6 s | 192, 0, 128 | 128, 128, 0 |

The price is a second interpreter, and that a paused worker keeps its leases for longer: 7 s with 64 of them. [Client internals](../../docs/internals/clients.md#pythons-renewal-process) lists what it does not cover.

## Test

In `worker.test.js`, "commits and renewals leave between synchronous handlers" fails without the time slices, and both "a lease is renewed" tests fail without the thread.
In `test_contention.py`, 64 handlers start without the check, where the test [expects 4](test-counted-on-a-fair-interpreter-lock.md). Its test of handlers that become busy together fails without the process.
