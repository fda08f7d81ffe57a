// A worker with one handler receives in the request of its commit.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { createProblem, startMocks, waitUntil } from "./mock-broker.js";

const REPLY_TIMEOUT_MS = 1000;

function createReply(key) {
  const delivery = { key, lease: key, lease_ms: 60_000, headers: {}, message_id: "1", attempt: 1 };
  return { results: [{ duplicate: false }], deliveries: [delivery] };
}

async function startWorker(context, answerCommits, keys = ["first"]) {
  const { client, broker } = await startMocks(context);
  broker.routes.commits = answerCommits;
  keys.forEach((key) => broker.deliverKeys([key]));
  const committedKeys = [];
  const onCommit = (message, error) => committedKeys.push(error?.code ?? message.key);
  return { broker, committedKeys, worker: client.startWorker("queue", () => {}, { onCommit }) };
}

test("a backlog needs one request per message", async (context) => {
  // A stall of the machine must not count as a slow reply.
  const startTimer = setTimeout;
  context.mock.method(globalThis, "setTimeout", (callback, delayMs, ...values) =>
    startTimer(callback, delayMs === REPLY_TIMEOUT_MS ? 30_000 : delayMs, ...values),
  );
  const replies = [createReply("second"), createReply("third")];
  const { broker, committedKeys } = await startWorker(context, () => replies.shift());

  await waitUntil(() => committedKeys.length === 3);
  deepEqual(committedKeys, ["first", "second", "third"]);
  const actions = broker.requests.slice(0, 4).map((request) => request.action);
  deepEqual(actions, ["receive", "commits", "commits", "commits"]);
  equal(broker.requests[1].body.receive.queue, "queue");
});

test("a refusal of the receive does not fail the commit", async (context) => {
  const { broker, committedKeys } = await startWorker(context, ({ body }) =>
    body.receive ? createProblem("INVALID_REQUEST") : undefined,
  );

  await waitUntil(() => committedKeys.length > 0);
  deepEqual(committedKeys, ["first"]);
  deepEqual(broker.listRequests("nack"), []);
});

test("a slow reply blocks no other key, and its delivery is released", async (context) => {
  let sendReply;
  const { broker, committedKeys } = await startWorker(
    context,
    ({ body }) =>
      body.commits[0].lease === "first"
        ? new Promise((resolve) => (sendReply = resolve))
        : undefined,
    ["first", "other"],
  );
  await waitUntil(() => committedKeys.length > 0);
  sendReply(createReply("late"));

  await waitUntil(() => committedKeys.length === 2);
  deepEqual(committedKeys, ["other", "first"]);
  equal(broker.listRequests("release", "late").length, 1);
});

test("a delivery that arrives during a close is released", async (context) => {
  let closed;
  const { broker, committedKeys, worker } = await startWorker(context, () => {
    closed = worker.close();
    return createReply("next");
  });
  await waitUntil(() => closed);
  await closed;

  deepEqual(committedKeys, ["first"]);
  equal(broker.listRequests("release", "next").length, 1);
});
