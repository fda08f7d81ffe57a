// Times and verifies a two-stage pipeline; see client/benchmark.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Client } from "tiller-client";

const CONCURRENCY = 256;
const INDEX_BYTES = 4;
const urls = process.argv[2];
const [messageCount, bodyBytes, keyCount, roundCount] = process.argv.slice(3, 7).map(Number);
const isSequential = process.argv[7] === "sequential";

async function sendMessages(client, queue) {
  const body = Buffer.alloc(bodyBytes, 0xff);
  const producer = client.openProducer();
  for (let index = 0; index < messageCount; index++) {
    await producer.waitForCapacity();
    body.writeInt32BE(index);
    producer.send(queue, `key-${index % keyCount}`, body);
  }
  await producer.close();
  assert.equal((await client.getQueue(queue)).stored_total, messageCount);
}

/** Drains `queues`, and returns the commits per second. */
async function processMessages(client, [dispatch, billing], queues, options) {
  const handleMessage = ({ queue, key, body }, transaction) => {
    const index = body.readInt32BE();
    const state = transaction.state;
    assert.equal(index, state ? state.readInt32BE() + keyCount : index % keyCount);
    assert.equal(body.length, bodyBytes);
    transaction.setState(body.subarray(0, INDEX_BYTES));
    if (queue === dispatch) {
      transaction.send(billing, key, body);
    }
  };
  const expectedCount = queues.length * messageCount;
  const startTime = performance.now();
  await new Promise((resolve, onError) => {
    let commitCount = 0;
    const onCommit = (message, error) => !error && ++commitCount === expectedCount && resolve();
    for (const queue of queues) {
      client.startWorker(queue, handleMessage, { ...options, onCommit, onError });
    }
  });
  return Math.round((1000 * expectedCount) / (performance.now() - startTime));
}

for (let round = 0; round < roundCount; round++) {
  const client = new Client(urls);
  const queues = [randomUUID(), randomUUID()];
  await Promise.all(queues.map((queue) => client.putQueue(queue)));
  const startTime = performance.now();
  await sendMessages(client, queues[0]);
  const sendRate = Math.round((1000 * messageCount) / (performance.now() - startTime));
  if (isSequential) {
    const firstRate = await processMessages(client, queues, [queues[0]], { maxRunLength: 1 });
    const secondRate = await processMessages(client, queues, [queues[1]], { maxRunLength: 1 });
    console.log(`TypeScript: ${firstRate} commits/s with an output, ${secondRate} without`);
  } else {
    const commitRate = await processMessages(client, queues, queues, { concurrency: CONCURRENCY });
    console.log(`TypeScript: ${sendRate} sends/s, ${commitRate} commits/s`);
  }
  await client.close();
}
