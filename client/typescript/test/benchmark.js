// Times and verifies a two-stage pipeline; see client/benchmark.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Client } from "tiller-client";

const CONCURRENCY = 256;
const INDEX_BYTES = 4;
const urls = process.argv[2];
const [messageCount, bodyBytes, keyCount, roundCount] = process.argv.slice(3).map(Number);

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

function processMessages(client, dispatch, billing) {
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
  return new Promise((resolve, onError) => {
    let commitCount = 0;
    const onCommit = (message, error) => !error && ++commitCount === 2 * messageCount && resolve();
    for (const queue of [dispatch, billing]) {
      client.startWorker(queue, handleMessage, { concurrency: CONCURRENCY, onCommit, onError });
    }
  });
}

for (let round = 0; round < roundCount; round++) {
  const client = new Client(urls);
  const queues = [randomUUID(), randomUUID()];
  await Promise.all(queues.map((queue) => client.putQueue(queue)));
  const startTime = performance.now();
  await sendMessages(client, queues[0]);
  const sentTime = performance.now();
  await processMessages(client, ...queues);
  const sendRate = Math.round((1000 * messageCount) / (sentTime - startTime));
  const commitRate = Math.round((2000 * messageCount) / (performance.now() - sentTime));
  console.log(`TypeScript: ${sendRate} sends/s, ${commitRate} commits/s`);
  await client.close();
}
