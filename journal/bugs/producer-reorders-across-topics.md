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

**Tests.** `SendOrderTest`; `SendConformanceTest.keyKeepsItsOrderAcrossTopicsAndDirectSends` in all three clients, and `commitKeepsTheOrderOfItsOutputsAcrossATopicAndItsQueue`;
one test each in `test_producer.py` and `producer.test.js`.
