// The load of python_load.py, with the same arguments, for the TypeScript client.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, TillerError } from "../../../client/typescript/dist/index.js";

const KEY_COUNT = 200;

const [urls, caFile, sourceQueue, sinkQueue, sendsPerSecond] = process.argv.slice(2);
const sentCounts = {};
let isStopping = false;

function printEvent(fields) {
  console.log(JSON.stringify(fields));
}

function chooseItem(items) {
  return items[Math.floor(Math.random() * items.length)];
}

function connectClient(sendTimeoutMs) {
  const tls = { ca: readFileSync(caFile) };
  return new Client(urls, { token: process.env.TILLER_TOKEN, tls, sendTimeoutMs });
}

function createBody(key, number) {
  return `${number}:${key};`.repeat(150);
}

async function createMessage(keyPrefix) {
  await sleep(2000 / Number(sendsPerSecond));
  const key = keyPrefix + Math.floor(KEY_COUNT * Math.random() ** 3);
  sentCounts[key] = (sentCounts[key] ?? 0) + 1;
  return [key, createBody(key, sentCounts[key])];
}

/** The send timeout outlasts every fault, so each send must succeed. */
async function sendAnonymously() {
  const producer = connectClient(300_000).openProducer();
  while (!isStopping) {
    producer
      .send(sourceQueue, ...(await createMessage("a")))
      .catch((error) => printEvent({ kind: "exception", detail: String(error) }));
  }
  await producer.flush();
}

/** The send timeout is short, so faults make the producer resume from its stored sequence. */
async function sendWithName() {
  const client = connectClient(2000);
  const messages = [];
  let savedCount = 0;
  let epoch = 0;
  while (!isStopping || savedCount < messages.length) {
    try {
      const producer = await client.openNamedProducer(sourceQueue, epoch);
      epoch = producer.epoch;
      let sentCount = producer.initialSequence - 1;
      if (sentCount < savedCount || sentCount > messages.length) {
        printEvent({ kind: "next_sequence", got: sentCount + 1, saved: savedCount });
      }
      savedCount = sentCount;
      let hasFailed = false;
      while (!hasFailed && (!isStopping || sentCount < messages.length)) {
        if (sentCount === messages.length) {
          messages.push(await createMessage("n"));
        }
        const sequence = ++sentCount;
        producer.send(sourceQueue, ...messages[sequence - 1]).then(
          () => (savedCount = Math.max(savedCount, sequence)),
          () => (hasFailed = true),
        );
      }
      await producer.close();
    } catch (error) {
      if (!(error instanceof TillerError)) {
        throw error;
      }
      await sleep(200);
    }
  }
}

async function handleMessage(message, transaction) {
  const number = Number(transaction.state?.toString() ?? 0) + 1;
  const body = message.body.toString();
  if (body !== createBody(message.key, number)) {
    printEvent({
      kind: "delivery",
      queue: message.queue,
      expected: number,
      body: body.slice(0, 20),
    });
  }
  transaction.setState(String(number));
  if (message.queue === sourceQueue) {
    transaction.send(sinkQueue, message.key, message.body);
  }
  if (!isStopping && Math.random() < 0.01) {
    throw new Error("injected failure");
  }
  if (!isStopping && Math.random() < 0.002) {
    await sleep(3000); // Longer than the lease.
  }
}

async function runWorkers(queue) {
  for (;;) {
    const client = connectClient(chooseItem([1000, 60_000]));
    client.startWorker(queue, handleMessage, {
      concurrency: isStopping ? 32 : chooseItem([1, 32]),
      maxRunLength: chooseItem([1, 256]),
      onError: () => {},
    });
    await sleep(2000 + 13_000 * Math.random());
    await client.close(chooseItem([0, 2000]));
  }
}

process.stdin.on("data", () => (isStopping = true)).on("end", () => process.exit());
[sourceQueue, sourceQueue, sinkQueue].forEach(runWorkers);
await Promise.all([sendAnonymously(), sendWithName()]);
printEvent({ sent_counts: sentCounts });
