import { rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tiller-client";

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
