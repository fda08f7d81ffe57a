// An HTTP server in the test's process that answers as a broker does.

import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "tiller-client";

const TIMEOUT_MS = 30_000;

/** Accepts every request. A function in `routes` replaces the reply to one last path segment. */
class MockBroker {
  requests = [];
  routes = {};
  #replies = [];

  /** Makes one receive return a message of each key. The key is also its lease. */
  deliverKeys(keys, fields) {
    const defaults = { lease_ms: 60_000, headers: {}, message_id: "1", attempt: 1 };
    this.#replies.push(keys.map((key) => ({ ...defaults, key, lease: key, ...fields })));
  }

  /** Returns the requests whose action has the prefix, and whose path or body has `text`. */
  listRequests(actionPrefix, text = "") {
    return this.requests.filter(
      (request) => request.action.startsWith(actionPrefix) && request.text.includes(text),
    );
  }

  async createReply({ action, body }) {
    switch (action) {
      case "producers":
      case "open":
        return { id: "producer", epoch: 1, next_sequence: 1 };
      case "receive":
        await sleep(20);
        return { deliveries: this.#replies.shift() ?? [] };
      case "send":
      case "commits":
        return { results: (body.messages ?? body.commits).map(() => ({ duplicate: false })) };
      case "renewals":
        return { results: body.renewals.map((renewal) => ({ remaining_ms: renewal.lease_ms })) };
      default:
        return {};
    }
  }

  async answerRequest(incoming, response) {
    const content = (await buffer(incoming)).toString();
    const action = incoming.url.split("?")[0].split("/").at(-1);
    const request = { action, text: incoming.url + content, body: JSON.parse(content || "{}") };
    request.clientPort = incoming.socket.remotePort;
    request.headers = incoming.headers;
    this.requests.push(request);
    const reply = await (this.routes[action]?.(request) ?? this.createReply(request));
    if (reply.proxyStatus) {
      response.writeHead(reply.proxyStatus).end();
      return;
    }
    response.writeHead("code" in reply ? 503 : 200, { "Tiller-Cluster-Id": "mock" });
    response.end(JSON.stringify(reply));
  }
}

/** Starts brokers and a client of them, which all end with the test. */
export async function startMocks(context, clientOptions = {}, brokerCount = 1) {
  const brokers = Array.from({ length: brokerCount }, () => new MockBroker());
  const servers = [];
  for (const broker of brokers) {
    const server = createServer((request, response) =>
      broker.answerRequest(request, response).catch(() => response.destroy()),
    );
    await once(server.listen(0, "127.0.0.1"), "listening");
    broker.url = `http://127.0.0.1:${server.address().port}`;
    servers.push(server);
  }
  const client = new Client(
    brokers.map((broker) => broker.url),
    clientOptions,
  );
  context.after(async () => {
    await client.close(0);
    servers.forEach((server) => server.close().closeAllConnections());
  });
  return { client, brokers, broker: brokers[0] };
}

export function createProblem(code) {
  return { code, detail: "scripted" };
}

export function blockForever() {
  return new Promise(() => {});
}

export async function waitUntil(predicate) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!predicate()) {
    if (performance.now() > deadline) {
      throw new Error(`${predicate} was false for ${TIMEOUT_MS} ms`);
    }
    await sleep(10);
  }
}
