// Producers against a mock broker. ConformanceTest.java has the tests with a cluster.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createProblem, startMocks } from "./mock-broker.js";

test("a name whose next sequence is not a safe integer is refused", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.open = () => ({ epoch: 1, next_sequence: 2 ** 60 });

  await rejects(client.openNamedProducer("name"), /RangeError: the next sequence/);
});

test("an open and a queue change carry the last ticket", async (context) => {
  const { client, broker } = await startMocks(context);
  const getTicket = (request) => /\?ticket=(a*)/.exec(request.text)?.[1] ?? "none";
  broker.routes.open = broker.routes.queue = (request) =>
    getTicket(request) === "aaa"
      ? { epoch: 1, next_sequence: 1 }
      : { ...createProblem("CONFLICT"), ticket: `${getTicket(request)}a` };

  await client.openNamedProducer("name");
  await client.putQueue("queue");

  equal(broker.requests.map(getTicket).join(), ",a,aa,aaa,,a,aa,aaa");
});

test("a send beyond the last safe sequence is refused", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.open = () => ({
    id: "name~1",
    epoch: 1,
    next_sequence: Number.MAX_SAFE_INTEGER - 1,
  });
  const producer = await client.openNamedProducer("name");

  await Promise.all([
    producer.send("queue", "key", "last"),
    rejects(producer.send("queue", "key", "beyond"), { code: "INVALID_REQUEST" }),
  ]);
  equal(broker.listRequests("send", "/name~1/").length, 1);
});

test("headers that JSON would omit are refused, also with a trace context", async (context) => {
  for (const traceparent of [undefined, `00-${"a".repeat(32)}-${"b".repeat(16)}-01`]) {
    const { client } = await startMocks(context, { traceContext: () => ({ traceparent }) });
    const entries = [["tenant", "7"]];
    for (const headers of [new Map(entries), new Headers(entries), { tenant: () => "7" }]) {
      await rejects(client.openProducer().send("queue", "key", "", { headers }), TypeError);
    }
  }
});

test("a named producer stops at an error that cannot be formatted", async (context) => {
  const traceContext = context.mock.fn(() => ({}));
  traceContext.mock.mockImplementationOnce(() => {
    throw Object.create(null);
  });
  const { client } = await startMocks(context, { traceContext });
  const producer = await client.openNamedProducer("name");

  await rejects(producer.send("queue", "key", "first"));
  await rejects(producer.send("queue", "key", "second"), { code: "SESSION_EXPIRED" });
});

test("the open and the send share sendTimeoutMs", async (context) => {
  const { client, broker } = await startMocks(context, { sendTimeoutMs: 1000 });
  broker.routes.producers = (request) => sleep(1100).then(() => broker.createReply(request));
  broker.routes.send = () => createProblem("OVERLOADED");

  await rejects(client.openProducer().send("queue", "key", ""), { code: "OVERLOADED" });

  equal(broker.listRequests("send").length, 1);
});

test("requests stay small on a slow link", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.send = (request) =>
    sleep(Math.min(request.text.length / 125, 3000)).then(() => broker.createReply(request));
  const producer = client.openProducer();

  await Promise.all(
    Array.from({ length: 600 }, () => producer.send("queue", "key", "x".repeat(1000))),
  );

  ok(broker.listRequests("send").every((request) => request.text.length < 300_000));
});

test("text grows by at most a third", async (context) => {
  const { client, broker } = await startMocks(context);

  await client.openProducer().send("queue", "key", "\0".repeat(100_000));

  ok(broker.listRequests("send")[0].text.length < 134_000);
});

test("a send is unknown if its session can have expired after a copy", async (context) => {
  const expired = { ...createProblem("SESSION_EXPIRED"), min_idle_ms: 10 };
  for (const problem of [expired, createProblem("PERMISSION_DENIED")]) {
    const { client, broker } = await startMocks(context);
    const producer = client.openProducer();
    await producer.send("queue", "key", "first");
    broker.routes.send = () => sleep(10, problem);
    broker.routes.close = () => expired;

    await rejects(producer.send("queue", "key", "second"), { code: "OUTCOME_UNKNOWN" });

    equal(broker.listRequests("send").length, 2);
  }
});

test("a refusal is unknown if the token cannot close the session", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.send = broker.routes.close = () => createProblem("UNAUTHENTICATED");

  for (const producer of [client.openProducer(), await client.openNamedProducer("name")]) {
    await rejects(producer.send("queue", "key", ""), {
      code: "OUTCOME_UNKNOWN",
      detail: /UNAUTHENTICATED/,
    });
  }
});

test("a refused queue neither reorders nor slows the topics of its key", async (context) => {
  const { client, broker } = await startMocks(context);
  const storedBodies = [];
  broker.routes.send = (request) => {
    const { messages } = request.body;
    if (messages.some((message) => message.queue === "absent")) {
      return createProblem("QUEUE_NOT_FOUND");
    }
    storedBodies.push(...messages.map((message) => Number(message.body)));
    return broker.createReply(request);
  };
  const producer = client.openProducer();
  const destinations = [{ topic: "first" }, { topic: "second" }, "absent"];
  const indexes = [...Array(300).keys()];

  await Promise.allSettled(
    indexes.map((index) => producer.send(destinations[index % 3], "key", String(index))),
  );

  deepEqual(
    storedBodies,
    indexes.filter((index) => index % 3 !== 2),
  );
  ok(broker.listRequests("send").length < 25);
});
