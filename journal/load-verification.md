# Verifying a benchmark by identity

## Problem

A benchmark must show that each saved message took effect once, in order, on the right state. One process handles up to 75
million commits in a run. A fleet run has hundreds of millions of messages and 200 million keys in up to 1,000 processes, of which
only about 64 MiB of output can be collected. A message is sent, committed and committed again by three different processes.

## Options

The sizes of the rejected options are arithmetic. They were not built.

| Option | Collected output for 300 million sends | Why not |
|---|---|---|
| A history of all operations | Over 20 GB at 24 bytes per operation | Too large. `chaos` uses one for short runs. |
| A bitmap of committed IDs per stage and part | About 850 MB: a part holds a random 0.1% of the IDs, at 11.4 bits each | Too large, and it says nothing about state. |
| Totals, or one multiset hash | Bytes | Totals miss a loss that a duplicate offsets. One hash names no message. |
| An invertible Bloom lookup table | 24 MiB before Base64 | Chosen. |

## Decisions

- **State versions are items like messages.** A commit subtracts the version that it read and adds the one that it wrote, and the
  read-back subtracts the last. A correct chain cancels across processes with no table of keys. The process that committed a key's
  first version reads it back, so no list of keys is exchanged.
- **Sums are modulo the prime 2^61 - 1.** With XOR, a message committed three times cancels against its one send. Sums modulo 2^64
  cannot be divided by an even multiplicity.
- **Order needs the state.** "A before B" is an inequality, which no sum expresses. Giving each key one producer makes the check
  trivial but removes contention from the workload, and does not cover rekeyed outputs. The state holds its recent sources instead.
- **The end of a run is a distributed termination problem.** Equal totals from reports of different ages can hide a message in
  flight, so every part must repeat its counts after it has seen that all have reported. The reports travel through Tiller itself.
  A fault in Tiller can therefore end a run early or late, but cannot make it pass.
- **A stall is attributed after the fact.** After a failover, the first commit may be that of a new message, which hides the gap.
  The gap is kept and compared with the messages that follow.

`EffectCheckerTest` plants each kind of violation. `LoadVerificationTest` does so against real brokers, by replacing a run's
backlog through a second client.
