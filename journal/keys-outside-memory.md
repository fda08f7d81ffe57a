# Timers and inspection of keys outside memory

## Problem

A new leader read key rows only as workers consumed them, so an abandoned lease behind a backlog never expired. The oldest age came
from a sample of the keys in memory, and listing stuck keys loaded every key. No fix may add a mutation to a send, grant or commit.

## Options

The rejected options were not built.

| Need | Rejected | Chosen |
|---|---|---|
| Timers | A lease index costs two mutations per grant. Waking only queues with a leased count fails after a split, which estimates that count. | One background sweep per leadership, pausing twice as long as each read took |
| Stuck keys | A faster scan still grows with the backlog. | An index row from the first failure until the message is removed or retried |
| Oldest age | An index by time costs two mutations per message. A histogram of times cannot be divided in a split. | Lower bounds per segment of spilled keys, raised by reads when statistics are requested |

A commit does not know when the key's next message was stored, so the key row holds only a lower bound until that message is read.
If many keys have such bounds, one search cannot verify them all. At first it then reported the oldest message that it had seen,
which was too low and could silence an alert. Searching to the end may read a message of every key. It now reports the lowest remaining
bound with a flag; unscanned segments take the bound in the queue's row, which splits inherit. In a ranking a bound displaces no exact age.

Two races also made the age too low. A ranking and a statistics request scanned one segment at once, and the second result gave the unread
rest the first page's bound; scans of a queue now run one at a time. A key whose first message was committed during the read was skipped;
it is now read again.

## Measurement

One run each, at the same time, with 1.5 million keys in one shard, three brokers of 1 GiB heap and a load average of 60 on 32 cores.

| | 07bf5f9 | 704740d |
|---|---|---|
| List stuck keys, of which there are none | 38.4 s | 63 ms |
| Last of 20 abandoned leases dead-lettered after the leader's kill | Not within 40 s | 20 s |
| Oldest age after that kill, three requests | Missed the oldest messages; 10, 5 and 11 ms | Found them; 2,016, 383 and 7 ms |
