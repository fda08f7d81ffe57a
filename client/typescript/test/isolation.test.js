import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startMocks, waitUntil } from "./mock-broker.js";

test("an isolated attempt runs apart from the client's other workers", async (context) => {
  const { client, broker } = await startMocks(context);
  const deliveries = [
    { queue: "first", key: "earlier" },
    { queue: "second", key: "last", isolated: true },
    { queue: "first", key: "later" },
  ];
  const runningCounts = [];
  let runningCount = 0;
  let deliveredCount = 0;
  // Each message is delivered once the handler of the previous one has started.
  broker.routes.receive = (request) => {
    const next = deliveries[deliveredCount];
    if (!next || runningCounts.length < deliveredCount || !request.text.includes(next.queue)) {
      return undefined;
    }
    deliveredCount++;
    const defaults = {
      lease: next.key,
      lease_ms: 60_000,
      headers: {},
      message_id: "1",
      attempt: 1,
    };
    return { deliveries: [{ ...defaults, ...next }] };
  };
  const handleSlowly = async () => {
    runningCounts.push(runningCount++);
    await sleep(300);
    runningCount--;
  };
  client.startWorker("first", handleSlowly, { concurrency: 2 });
  client.startWorker("second", handleSlowly, { concurrency: 2 });

  await waitUntil(() => runningCounts.length === 3);
  deepEqual(runningCounts, [0, 0, 0]);
});
