import { deepEqual, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tiller-client";
import { startMocks } from "./mock-broker.js";

// Each call is refused before it connects.
const URL = "http://localhost:0";

test("an unknown option is refused instead of ignored", async () => {
  throws(() => new Client(URL, { sendTimeout: 5 }), /"sendTimeout" is unknown.*sendTimeoutMs/);

  const client = new Client(URL, { sendTimeoutMs: 100 });
  try {
    const startWorker = () => client.startWorker("queue", () => {}, { leaseDuration: 5 });
    throws(startWorker, /"leaseDuration" is unknown.*leaseMs/);
    const sendMessage = async () => client.openProducer().send("queue", "key", "", { delay: 5 });
    await rejects(sendMessage, /"delay" is unknown.*delayMs/);
  } finally {
    await client.close(0);
  }
});

test("a key or name that is not text is refused instead of converted", async (context) => {
  const { client, broker } = await startMocks(context);

  for (const value of [null, undefined, {}, ["key"], NaN, 2 ** 53]) {
    await rejects(client.readState("queue", value), /must be a string/);
    await rejects(client.openNamedProducer(value), /must be a string/);
    await rejects(client.putQueue(value), /must be a string/);
    throws(() => client.startWorker(value, () => {}), /must be a string/);
  }
  await rejects(client.readState("queue", "\ud83d"), { code: "INVALID_REQUEST" });
  deepEqual(broker.requests, []);
});
