# A producer reordered a key that reached a queue by two destinations

**Found by** a model tester, without any fault. One thread alternated between two topics of a queue, or between a topic and the queue. The effects came in the order
1, 3, 5, ... in Java always, and in Python and TypeScript whenever another message of the batch was refused.

**Cause.** All three kept the order per destination. Java chose the session, and the list of sends that wait for a lookup, by the destination. The others divided a refused batch by destination.

**Fix.** A client does not know the subscriptions, so a topic and any other destination count as one queue.

- Java's `TopicOrder` lets such a send wait until its key's earlier sends are stored or can no longer be. From then on the key's sends share one session, whose shard
  forwards them in order, until none is pending. No key is tracked before a producer has used a topic and a second destination.
- Python and TypeScript divide a refused batch by position if it has a topic, and a key would be in both halves. A refused destination then fails its other sends in that batch.
  Without that, 300 sends of which every third was refused would take a request each.

A commit needed no change. Its shard replaces each output by its copies in place, and stores them in one pass.

**Rejected.** Waiting at every change of destination limits an alternating key to one send per round trip, so a burst would time out. A barrier on the whole session would do that to all keys.

**Cost.** One Java producer sent 50,000 messages of 100 bytes to three local brokers. Each figure is the median of five rounds, in three alternating runs per release.
Other work loaded the machine, so rates varied threefold, and only a large difference would show.

| Sends | CPU of the I/O thread per send, before (µs) | After | Thousand sends/s, before | After |
|---|---|---|---|---|
| To one queue | 1.09, 0.93, 2.18 | 1.11, 0.74, 1.60 | 137, 149, 100 | 168, 365, 120 |
| Half of 1,000 keys to a topic, and half to its queue | 1.42, 1.04, 3.20 | 1.73, 1.17, 2.40 | 86, 212, 76 | 107, 224, 95 |
| Each of 1,000 keys alternates | 1.57, 1.08, 1.00 | 1.34, 1.58, 1.77 | 124, 195, 430 | 128, 81, 121 |
| One key alternates | 0.96, 1.17, 0.98 | 1.08, 1.33, 1.48 | 181, 208, 335 | 235, 114, 144 |

An alternating producer thus had about two thirds of its earlier median rate. The second row pays for one more hash of the key and a map update per send.

**Tests.** `SendOrderTest`; `SendConformanceTest.keyKeepsItsOrderAcrossTopicsAndDirectSends` in all three clients, and `commitKeepsTheOrderOfItsOutputsAcrossATopicAndItsQueue`;
one test each in `test_producer.py` and `producer.test.js`.
