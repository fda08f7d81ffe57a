// The thread that sends a client's receives, and renews their leases while the event loop is blocked.

import { equal, match } from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { createProblem, startMocks, waitUntil } from "./mock-broker.js";

function createReply(key) {
  const delivery = { key, lease: key, lease_ms: 600, headers: {}, message_id: "1", attempt: 1 };
  return { results: [{ duplicate: false }], deliveries: [delivery] };
}

/** The mock shares the test's event loop, so the workers run in a child process. */
function startProgram(context, program) {
  const child = execFile(process.execPath, ["--input-type=module", "--eval", program]);
  context.after(() => child.kill());
  return child;
}

for (const action of ["receive", "commits"]) {
  test(`a lease is renewed while a handler blocks the response to its ${action}`, async (context) => {
    const { broker } = await startMocks(context);
    let isFastWaiting = false;
    const answerWhenBlocked = async () => {
      isFastWaiting = true;
      await once(child.stdout, "data");
      return createReply("unread");
    };
    broker.routes.commits = answerWhenBlocked;
    broker.routes.receive = async (request) => {
      if (request.text.includes("slow")) {
        await waitUntil(() => isFastWaiting);
        return createReply("slow");
      }
      if (isFastWaiting) {
        return broker.createReply(request);
      }
      return action === "receive" ? answerWhenBlocked() : createReply("first");
    };
    const child = startProgram(
      context,
      `import { readFileSync, writeSync } from "node:fs";
      import { Client } from "tiller-client";
      const client = new Client("${broker.url}");
      client.startWorker("fast", () => {});
      client.startWorker("slow", () => {
        writeSync(1, "blocking");
        readFileSync(0);
      });`,
    );

    await waitUntil(() => broker.listRequests("renewals", "unread").length >= 3);
  });
}

test("an unavailable broker replaces the connection of the receives", async (context) => {
  const { client, broker } = await startMocks(context);
  broker.routes.receive = () => createProblem("UNAVAILABLE");
  client.startWorker("queue", () => {}, { onError() {} });

  await waitUntil(() => broker.requests.length >= 2);
  equal(new Set(broker.requests.slice(0, 2).map((request) => request.clientPort)).size, 2);
});

test("a worker receives by itself if a bundler has dropped the thread's file", async (context) => {
  const { broker } = await startMocks(context);
  const directory = await mkdtemp(join(tmpdir(), "tiller-bundle-"));
  context.after(() => rm(directory, { recursive: true }));
  await cp(new URL("../dist", import.meta.url), directory, { recursive: true });
  await rm(join(directory, "renewal-thread.js"));
  await writeFile(join(directory, "package.json"), '{"type": "module"}');
  broker.deliverKeys(["key"]);
  const child = startProgram(
    context,
    `import { Client } from "${pathToFileURL(join(directory, "index.js"))}";
    new Client("${broker.url}").startWorker("queue", () => {});`,
  );

  match((await once(child.stderr, "data"))[0], /cannot run its renewal thread/);
  await waitUntil(() => broker.listRequests("commits", "key")[0]);
});

test("a worker receives by itself if only the main thread can connect", async (context) => {
  const { broker } = await startMocks(context);
  broker.deliverKeys(["key"]);
  startProgram(
    context,
    `import http from "node:http";
    import { Client } from "tiller-client";
    const { request } = http;
    http.request = (url, options) => request("${broker.url}" + new URL(url).pathname, options);
    new Client("${broker.url.replace("127.0.0.1", "127.0.0.2")}").startWorker("queue", () => {});`,
  );

  await waitUntil(() => broker.listRequests("commits", "key")[0]);
});
