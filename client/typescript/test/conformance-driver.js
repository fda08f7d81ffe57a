// Executes the commands of the conformance suite; ClientProcess.java describes them.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, TillerError } from "tiller-client";

let client;
let producer;
let outcomes;
const deferredIds = new Set();

const parseDestination = (name) => (name.startsWith("#") ? { topic: name.slice(1) } : name);

function getErrorCode(error) {
  if (!(error instanceof TillerError)) {
    throw error;
  }
  return error.code;
}

function forwardTimer({ messageId, timerName, attempt, storedAt, body }, transaction, outputQueue) {
  if (!deferredIds.has(messageId)) {
    deferredIds.add(messageId);
    transaction.defer(10);
  }
  const summary = `${timerName} ${attempt} ${storedAt.getUTCFullYear() >= 2025}`;
  transaction.send(outputQueue, "timer", body, { headers: { summary } });
  transaction.send(outputQueue, "expiring", "", { ttlMs: 0.1 });
}

async function handleMessage({ key, body, headers, attempt }, transaction, outputQueue) {
  if ("timers" in headers) {
    transaction.setTimer("cancelled", 0);
    transaction.setTimer("kept", 50, body);
    transaction.cancelTimer("cancelled");
  }
  const count = Number(transaction.state ?? 0) + 1;
  if (key !== null) {
    transaction.setState(String(count));
  }
  if ("delete_state" in headers) {
    transaction.deleteState();
  }
  transaction.send(parseDestination(headers.output_queue ?? outputQueue), key, body, {
    headers: { count: String(count), attempt: String(attempt) },
  });
  if (attempt === 1) {
    if ("sleep_ms" in headers) {
      await sleep(Number(headers.sleep_ms));
    }
    if ("send_idempotent" in headers) {
      const idempotencyKey = headers.send_idempotent;
      await client.sendIdempotent(outputQueue, idempotencyKey, body, { idempotencyKey });
    }
    if ("throw" in headers) {
      throw new Error(headers.throw);
    }
    if ("nack" in headers) {
      transaction.nack(0);
    }
    if ("dead_letter" in headers) {
      transaction.deadLetter(headers.dead_letter);
    }
    if ("park" in headers) {
      transaction.park(headers.park);
    }
  }
}

const commands = {
  connect({ urls, send_timeout_ms }) {
    client = new Client(urls, { sendTimeoutMs: send_timeout_ms, traceContext: () => ({}) });
    producer = client.openProducer();
    outcomes = [];
  },
  async open({ name, previous_epoch }) {
    producer = await client.openNamedProducer(name, previous_epoch);
    return [producer.epoch, producer.initialSequence];
  },
  send({ messages }) {
    for (const { queue, key, body, headers } of messages) {
      const saved = producer.send(parseDestination(queue), key, Buffer.from(body, "base64"), {
        headers,
      });
      outcomes.push(saved.then(() => "SAVED", getErrorCode));
    }
  },
  async send_idempotent({ message: { queue, key, body, headers }, idempotency_key }) {
    const options = { headers, idempotencyKey: idempotency_key };
    const receipt = await client.sendIdempotent(
      parseDestination(queue),
      key,
      Buffer.from(body, "base64"),
      options,
    );
    return [receipt.messageId, receipt.duplicate];
  },
  async subscribe({ topic, queue, header_equals }) {
    await client.putTopic(topic);
    await client.putSubscription(topic, queue, header_equals);
  },
  unsubscribe: ({ topic, queue }) => client.deleteSubscription(topic, queue),
  async administer({ urls, token, ca_file, name }) {
    const admin = new Client(urls, { token, tls: { ca: readFileSync(ca_file) } });
    const listOwnQuotas = async () =>
      (await admin.listQuotas()).filter((quota) => quota.prefix === name);
    await admin.putTopic(name);
    await admin.putSubscription(name, name);
    const results = [(await admin.getTopic(name)).subscriptions[0].queue];
    results.push((await admin.listTopics(name)).length);
    await admin.deleteTopic(name);
    results.push((await admin.listTopics(name)).length);
    await admin.setQuota(name, { max_queues: 7 });
    results.push((await listOwnQuotas())[0].max_queues);
    await admin.deleteQuota(name);
    results.push((await listOwnQuotas()).length, await admin.rotateToken(name));
    await admin.cancelTokenRotation(name);
    results.push(await admin.rotateToken(name));
    await admin.finishTokenRotation(name);
    await admin.close();
    return results;
  },
  async flush() {
    await producer.flush();
    return Promise.all(outcomes.splice(0));
  },
  work({ queue, output_queue }) {
    const handler = (message, transaction) =>
      (message.timerName ? forwardTimer : handleMessage)(message, transaction, output_queue);
    client.startWorker(queue, handler, { concurrency: 8 });
  },
  close: ({ timeout_ms }) => client.close(timeout_ms),
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, parameters] = JSON.parse(line);
  const result = await commands[name](parameters)?.catch((error) => [getErrorCode(error)]);
  console.log(JSON.stringify(result ?? []));
}
process.exit();
