# A topic send to keys that had failed ended the shard's leadership at every retry

**Found by** a model tester: 1,000 messages for a topic with 100 subscribers, whose keys were parked with errors of 1,024 characters. The leader stepped down 42 times in 40 s over an entry of 164 MB.

**Cause.** A message that joins its key rewrites the key's row, which has the last error. The limit on a request's copies did not count that.

| Option | Assessment |
|---|---|
| Count the longest error for each copy | The limit would fall from 100,000 copies to about 16,000. |
| Refuse the request once its keys are read | The same send would succeed or fail depending on its subscribers' failures, and the reads alone take 200 MB. |
| Move the error out of the key's row | It needs a new format, and another read for each stuck key. |
| Store the messages in tails | Chosen, for a request with over 10,000 messages for one shard. It reads and writes no key row, and admission later writes them in paced batches. |

**Cost.** Such a request starts a tail in each of its queues, which delivers runs of one until it has drained.

A model tester had also read that a transfer could come near the limit. The first fix missed a transfer whose keys were all in memory, because `TransferReceiver` checked its records one by one.
It now asks for the whole transfer, as sends and commits do.

**Tests.** `TopicTest.manyCopiesRewriteNoRowsOfKeysWithLongErrors`, `BatchSizeTest.transferToManyKeysInMemoryRewritesNoRowsWithLongErrors`.
