// Workers against a mock broker. ConformanceTest.java has the tests with a cluster.

import { deepEqual, equal, ok, throws } from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, promisify } from "node:util";
import { blockForever, createProblem, startMocks, waitUntil } from "./mock-broker.js";

function* yieldSynchronously() {
  yield;
}

async function* yieldAsynchronously() {
  yield;
}

/** Runs `handler` for two messages, and expects a nack for each. */
async function expectNacks(context, handler) {
  context.mock.method(console, "warn", (...values) => values.forEach((value) => inspect(value)));
  const { client, broker } = await startMocks(context);
  broker.deliverKeys(["first"]);
  broker.deliverKeys(["second"]);
  client.startWorker("queue", handler);

  await waitUntil(() => broker.listRequests("nack")[1] || broker.listRequests("commits")[0]);
  deepEqual(broker.listRequests("commits"), []);
}

test("a commit is retried after refusals of a proxy", async (context) => {
  const { client, broker } = await startMocks(context);
  const refusals = [400, 401, 403].map((proxyStatus) => ({ proxyStatus }));
  broker.routes.commits = () => refusals.pop();
  broker.deliverKeys(["key"]);
  const outcomes = [];
  client.startWorker("queue", () => {}, { onCommit: (_, error) => outcomes.push(error) });

  await waitUntil(() => outcomes.length > 0);
  deepEqual(outcomes, [null]);
  deepEqual(broker.listRequests("nack"), []);
});

test("a commit that a proxy refuses until its timeout is nacked", async (context) => {
  const { client, broker } = await startMocks(context, { sendTimeoutMs: 200 });
  broker.routes.commits = () => ({ proxyStatus: 403 });
  broker.deliverKeys(["key"]);
  client.startWorker("queue", () => {}, { onError: () => {} });

  await waitUntil(() => broker.listRequests("nack")[0]);
  equal(broker.listRequests("nack", "status 403").length, 1);
});

test("a commit that is too large for a proxy is nacked without a retry", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.commits = () => ({ proxyStatus: 413 });
  broker.deliverKeys(["key"]);
  client.startWorker("queue", () => {}, { onError: () => {} });

  await waitUntil(() => broker.listRequests("nack")[0]);
  equal(broker.listRequests("commits").length, 1);
});

test("a generator function is refused", async (context) => {
  const { client } = await startMocks(context);
  for (const handler of [yieldSynchronously, yieldAsynchronously]) {
    throws(() => client.startWorker("queue", handler), /generator/);
  }
});

test("a returned generator is nacked", async (context) => {
  await expectNacks(context, () => yieldSynchronously());
  await expectNacks(context, async () => yieldAsynchronously());
});

test("a state with an unpaired surrogate is refused", (context) =>
  expectNacks(context, (_, transaction) => transaction.setState("truck \ud83d")));

test("an error that cannot be formatted is nacked and frees its slot", (context) =>
  expectNacks(context, () => {
    const throwError = () => {
      throw new TypeError("not yet initialized");
    };
    throw Object.assign(new Error(), { toString: throwError, [inspect.custom]: throwError });
  }));

test("a worker keeps the process alive until it is closed", async (context) => {
  const { broker } = await startMocks(context);
  broker.deliverKeys(["key"]);
  const program = `
    import { setTimeout as sleep } from "node:timers/promises";
    import { Client } from "${import.meta.resolve("tiller-client")}";
    const client = new Client("${broker.url}");
    client.startWorker("queue", () => sleep(300, null, { ref: false }), {
      onCommit: () => client.close(),
    });`;

  const options = { timeout: 60_000 };
  await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], options);

  equal(broker.listRequests("commits").length, 1);
});

test("no handler starts on a lease that expired before its reply was read", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.receive = async (request) => {
    const reply = await broker.createReply(request);
    return sleep(reply.deliveries.length > 0 ? 1100 : 0, reply);
  };
  broker.routes.renewals = () => ({ results: [createProblem("LEASE_EXPIRED")] });
  broker.deliverKeys(["expired"], { lease_ms: 1000 });
  broker.deliverKeys(["live"]);
  const handledKeys = [];
  client.startWorker("queue", ({ key }) => handledKeys.push(key));

  await waitUntil(() => handledKeys.includes("live"));
  deepEqual(handledKeys, ["live"]);
});

test("an isolated attempt is confirmed only when its handler starts", async (context) => {
  const { client, broker } = await startMocks(context);
  const events = [];
  broker.routes.renewals = (request) => {
    events.push("renewal");
    return broker.createReply(request);
  };
  broker.deliverKeys(["earlier"]);
  broker.deliverKeys(["last"], { isolated: true });
  const handler = ({ key }) => sleep(200).then(() => events.push(key));
  client.startWorker("queue", handler, { concurrency: 2 });

  await waitUntil(() => events.includes("last"));
  deepEqual(events, ["earlier", "renewal", "last"]);
  ok(broker.listRequests("receive")[0].body.confirms_isolation);
});

test("unanswered renewals delay no other renewal", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.renew = broker.routes.renewals = (request) =>
    request.text.includes("unavailable") ? blockForever() : broker.createReply(request);
  const keys = Array.from({ length: 200 }, (_, index) => `unavailable-${index}`);
  broker.deliverKeys([...keys, "healthy"], { lease_ms: 6000 });
  client.startWorker("queue", blockForever, { concurrency: 201 });

  await waitUntil(() => broker.listRequests("renew", "healthy")[0]);
  ok(broker.listRequests("renew", "unavailable").length < 32);
});

test("a retried renewal waits for no paused broker", async (context) => {
  const { client, brokers } = await startMocks(context, {}, 4);
  const arrivalTimes = new Map();
  for (const broker of brokers) {
    broker.routes.renewals = () => {
      const isFirst = arrivalTimes.size === 0;
      arrivalTimes.set(broker, arrivalTimes.get(broker) ?? performance.now());
      return isFirst ? createProblem("UNAVAILABLE") : blockForever();
    };
    broker.deliverKeys(["key"], { lease_ms: 9000 });
  }
  client.startWorker("queue", blockForever);

  await waitUntil(() => arrivalTimes.size === brokers.length);
  ok(Math.max(...arrivalTimes.values()) - Math.min(...arrivalTimes.values()) < 5000);
});

test("retried commits delay no new commit", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.commits = (request) => {
    const { lease } = request.body.commits[0];
    if (lease === "healthy") {
      return broker.createReply(request);
    }
    const isRetry = broker.listRequests("commits", lease).length > 1;
    return isRetry ? blockForever() : { results: [createProblem("UNAVAILABLE")] };
  };
  client.startWorker("queue", () => {}, { onError() {} });
  for (const key of [0, 1, 2, 3].map((index) => `unavailable-${index}`)) {
    broker.deliverKeys([key]);
    await waitUntil(() => broker.listRequests("commits", key)[1]);
  }
  const startTime = performance.now();
  broker.deliverKeys(["healthy"]);

  await waitUntil(() => broker.listRequests("commits", "healthy")[0]);
  ok(performance.now() - startTime < 10_000, "the commit waited for the timeout of a retry");
});

test("a whole run is unknown if its commit is refused after a lost reply", async (context) => {
  const { client, broker } = await startMocks(context);
  const codes = ["OUTCOME_UNKNOWN"];
  broker.routes.commits = () => createProblem(codes.shift() ?? "PERMISSION_DENIED");
  broker.routes.nack = () => createProblem("PERMISSION_DENIED");
  broker.deliverKeys(["key", "key", "key"]);
  const outcomes = [];
  const onCommit = (_, error) => outcomes.push(error.code);
  client.startWorker("queue", () => {}, { onCommit, onError() {} });

  // A run's outcomes are reported together. On a busy machine the run may end early.
  await waitUntil(() => outcomes.length > 0);
  deepEqual(new Set(outcomes), new Set(["OUTCOME_UNKNOWN"]));
});

test("a commit fails over from a broker that cannot reach its shard", async (context) => {
  const { client, brokers } = await startMocks(context, { sendTimeoutMs: 10_000 }, 2);
  const outcomes = [];
  client.startWorker("queue", () => {}, { onCommit: (_, error) => outcomes.push(error) });
  await waitUntil(() => brokers.some((broker) => broker.requests[0]));
  const current = brokers.find((broker) => broker.requests[0]);
  current.routes.commits = () => ({ results: [createProblem("UNAVAILABLE")] });
  current.deliverKeys(["key"]);

  await waitUntil(() => outcomes.length > 0);
  deepEqual(outcomes, [null]);
});

test("a refused commit is resolved by the end of its lease", async (context) => {
  // The response to the nack, the one to a commit after it, and the outcome. Null is success.
  for (const [nackCode, commitCode, expectedCode] of [
    [null, null, "QUEUE_NOT_FOUND"],
    ["LEASE_EXPIRED", null, null],
    ["LEASE_EXPIRED", "LEASE_EXPIRED", "QUEUE_NOT_FOUND"],
    ["LEASE_EXPIRED", "UNAUTHENTICATED", "OUTCOME_UNKNOWN"],
    ["UNAUTHENTICATED", null, "OUTCOME_UNKNOWN"],
  ]) {
    const { client, broker } = await startMocks(context);
    const problems = ["QUEUE_NOT_FOUND", commitCode].map((code) => code && createProblem(code));
    broker.routes.commits = () => problems.shift();
    broker.routes.nack = () => nackCode && createProblem(nackCode);
    broker.deliverKeys(["key"]);
    const outcomes = [];
    const onCommit = (_, error) => outcomes.push(error && error.code);
    client.startWorker("queue", () => {}, { onCommit, onError() {} });

    await waitUntil(() => outcomes.length > 0);
    deepEqual(outcomes, [expectedCode]);
  }
});

/** The commit of the first of two messages takes effect, but is never confirmed. */
async function startRunWithUnknownCommit(context, handler) {
  const { client, broker } = await startMocks(context, { sendTimeoutMs: 100 });
  broker.routes.receive = async (request) => {
    const reply = await broker.createReply(request);
    reply.deliveries.forEach((delivery, index) => (delivery.lease = `lease-${index}`));
    return reply;
  };
  broker.routes.commits = () => createProblem("OUTCOME_UNKNOWN");
  broker.routes.release = ({ text }) =>
    text.includes("lease-0") ? createProblem("LEASE_EXPIRED") : {};
  broker.deliverKeys(["key", "key"]);
  client.startWorker("queue", handler, { onError() {} });
  return broker;
}

test("the rest of a run is released if its unknown commit took effect", async (context) => {
  const broker = await startRunWithUnknownCommit(context, () => sleep(100));

  await waitUntil(() => broker.listRequests("release", "lease-1")[0]);
  deepEqual(broker.listRequests("nack"), []);
});

test("a failed message is nacked if the unknown commit before it took effect", async (context) => {
  let clock;
  const broker = await startRunWithUnknownCommit(context, () => {
    if (clock) {
      clock.mock.restore();
      throw new Error("scripted");
    }
    // The clock stops until the second handler, so that a busy machine does not end the run early.
    clock = context.mock.method(performance, "now", () => 0);
  });

  await waitUntil(() => broker.listRequests("nack", "lease-1")[0]);
  deepEqual(broker.listRequests("release", "lease-1"), []);
});

/** Returns once a commit and then its release have timed out. */
async function startUnavailableRelease(context, deliveryFields) {
  const { client, broker } = await startMocks(context, { sendTimeoutMs: 100 });
  broker.routes.commits = broker.routes.release = () => createProblem("UNAVAILABLE");
  broker.deliverKeys(["key"], deliveryFields);
  let errorCount = 0;
  client.startWorker("queue", () => {}, { onError: () => errorCount++ });
  await waitUntil(() => errorCount >= 2);
  return { client, broker };
}

test("a release is retried beyond the send timeout", async (context) => {
  const { client, broker } = await startUnavailableRelease(context);

  broker.routes.release = context.mock.fn(() => ({}));
  await client.close();
  equal(broker.routes.release.mock.callCount(), 1);
});

test("a release is not retried after its lease has ended", async (context) => {
  const { client, broker } = await startUnavailableRelease(context, { lease_ms: 900 });

  broker.routes.renewals = () => ({ results: [createProblem("LEASE_EXPIRED")] });
  const startTime = performance.now();
  await client.close(60_000);
  ok(performance.now() - startTime < 30_000);
});

test("commits and renewals leave between synchronous handlers", async (context) => {
  const { client, broker } = await startMocks(context);
  const keys = Array.from({ length: 24 }, (_, index) => `key-${index}`);
  broker.deliverKeys(keys, { lease_ms: 1500 });
  let callCount = 0;
  let countsAtLastCall;
  const handler = (message) => {
    // After a stall, the handlers start in the order in which their leases are confirmed.
    if (++callCount === keys.length) {
      countsAtLastCall = {
        commits: broker.listRequests("commits").length,
        renewals: broker.listRequests("renewals", `"${message.key}"`).length,
      };
    }
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
  };
  client.startWorker("queue", handler, { concurrency: keys.length });

  await waitUntil(() => countsAtLastCall);
  ok(countsAtLastCall.commits > 0, inspect(countsAtLastCall));
  ok(countsAtLastCall.renewals > 0, inspect(countsAtLastCall));
});

for (const [name, prefix] of [
  ["during a synchronous handler", ""],
  [
    "while a handler blocks after an await",
    "await new Promise((resolve) => setTimeout(resolve, 400));",
  ],
]) {
  test(`a lease is renewed ${name}`, async (context) => {
    const { broker } = await startMocks(context);
    broker.deliverKeys(["key"], { lease_ms: 600 });
    // The mock shares this event loop, so the worker runs in a child process, until its input ends.
    const program = `
      import { readFileSync, writeSync } from "node:fs";
      import { Client } from "tiller-client";
      const client = new Client("${broker.url}");
      client.startWorker("queue", async () => {
        ${prefix}
        writeSync(1, "blocking");
        readFileSync(0);
        void client.close();
      });`;
    const child = execFile(process.execPath, ["--input-type=module", "--eval", program]);
    context.after(() => child.kill());
    const exit = once(child, "exit");
    await once(child.stdout, "data");
    const earlierCount = broker.listRequests("renewals").length;

    await waitUntil(() => broker.listRequests("renewals", "key").length >= earlierCount + 4);

    child.stdin.end();
    deepEqual(await exit, [0, null]);
    equal(broker.listRequests("commits", "key").length, 1);
  });
}
