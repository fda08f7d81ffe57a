import { equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transport } from "../dist/transport.js";
import { blockForever, createProblem, startMocks } from "./mock-broker.js";

async function startTransport(context, brokerCount = 1) {
  const { brokers } = await startMocks(context, {}, brokerCount);
  const transport = new Transport(brokers.map((broker) => broker.url));
  context.after(() => transport.close());
  const send = (action, timeoutMs) => transport.sendRequest("POST", `/${action}`, "", timeoutMs);
  return { transport, send, brokers, broker: brokers[0] };
}

function collectPorts(broker) {
  return new Set(broker.requests.map((request) => request.clientPort));
}

test("a timeout replaces the idle connections", async (context) => {
  const { send, broker } = await startTransport(context);
  await Promise.all([send("join"), send("join"), send("join")]);
  const oldPorts = collectPorts(broker);
  broker.routes.hang = blockForever;

  await rejects(send("hang", 50));
  await send("retry");

  ok(!oldPorts.has(broker.listRequests("retry")[0].clientPort));
});

test("an unavailable result replaces a connection that is in use", async (context) => {
  const { transport, send, broker } = await startTransport(context);
  broker.routes.commits = () => ({ results: [createProblem("UNAVAILABLE")] });
  broker.routes.slow = () => transport.sendBatch("/commits", "", 1).then(() => ({}));

  await send("slow");
  await send("retry");

  equal(collectPorts(broker).size, 3);
});

test("an overload opens no connection", async (context) => {
  const { send, broker } = await startTransport(context);
  broker.routes.send = () => createProblem("OVERLOADED");

  await rejects(send("send"));
  await rejects(send("send"));

  equal(collectPorts(broker).size, 1);
});

test(
  "requests return to the first broker once it is ready",
  { timeout: 60_000 },
  async (context) => {
    const { send, brokers } = await startTransport(context, 2);
    await send("read");
    const first = brokers.find((broker) => broker.requests.length > 0);
    first.routes.read = first.routes.readyz = () => createProblem("UNAVAILABLE");
    await rejects(send("read"));
    let now = performance.now();
    context.mock.method(performance, "now", () => now);
    const sendUntil = async (predicate) => {
      while (!predicate()) {
        now += 60_000;
        await send("read");
        await sleep(10, null, { signal: context.signal });
      }
    };
    const countRequests = (action) =>
      first.requests.filter((item) => item.action === action).length;

    await sendUntil(() => countRequests("readyz") >= 2);
    equal(countRequests("read"), 2);

    first.routes = {};
    await sendUntil(() => countRequests("read") > 2);
  },
);
