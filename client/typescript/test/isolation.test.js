import { deepEqual, ok } from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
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

const todo = "the renewal thread learns of a lease only once the main thread has read its reply";
test("a lease that arrives while another handler blocks is renewed", { todo }, async (context) => {
  const { broker } = await startMocks(context);
  const createReply = (key) => ({
    deliveries: [{ key, lease: key, lease_ms: 600, headers: {}, message_id: "1", attempt: 1 }],
  });
  let isFastWaiting = false;
  broker.routes.receive = async (request) => {
    if (request.text.includes("slow")) {
      await waitUntil(() => isFastWaiting);
      return createReply("slow");
    }
    isFastWaiting = true;
    await once(child.stdout, "data");
    return createReply("fast");
  };
  // The mock shares this event loop, so the workers run in a child process.
  const program = `
    import { readFileSync, writeSync } from "node:fs";
    import { Client } from "tiller-client";
    const client = new Client("${broker.url}");
    client.startWorker("fast", () => {});
    client.startWorker("slow", () => {
      writeSync(1, "blocking");
      readFileSync(0);
    });`;
  const child = execFile(process.execPath, ["--input-type=module", "--eval", program]);
  context.after(() => child.kill());

  await waitUntil(() => broker.listRequests("renewals", "slow").length >= 6);

  ok(broker.listRequests("renewals", "fast").length > 0);
});
