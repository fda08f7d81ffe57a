import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import type { SecureContextOptions } from "node:tls";
import {
  ERROR_CODES,
  type ErrorCode,
  getRefusal,
  IdleSessionError,
  isRetriable,
  NotSentError,
  StaleTicketError,
  TillerError,
  toTillerError,
  UnconfirmedRefusalError,
} from "./errors.js";
import { checkText } from "./messages.js";
import type { Delivery } from "./messages.js";

const CLUSTER_HEADER = "tiller-cluster-id";
const MAX_REQUEST_BYTES = 32 << 20;
const CONNECT_TIMEOUT_MS = 3000;
/** A broker answers within 10 s, and closes a connection that is idle for 120 s. */
export const ATTEMPT_TIMEOUT_MS = 12_000;
const MAX_IDLE_MS = 30_000;
/** Allows a second attempt after a broker that does not answer. */
export const REQUEST_TIMEOUT_MS = 15_000;
const MAX_EXCERPT_LENGTH = 200;
/** The delay doubles at each failback, since a broker can be ready and still fail some requests. */
const MIN_FAILBACK_DELAY_MS = 60_000;
const MAX_FAILBACK_DELAY_MS = 3_600_000;
/** What a status means if a proxy sent it. The proxy may still have forwarded the request. */
const PROXY_REFUSAL_CODES: Record<number, ErrorCode> = {
  400: "INVALID_REQUEST",
  401: "UNAUTHENTICATED",
  403: "PERMISSION_DENIED",
  404: "UNAVAILABLE",
  413: "TOO_LARGE",
  429: "OVERLOADED",
};

interface Problem {
  code: ErrorCode;
  detail: string;
  ticket?: string;
  min_idle_ms?: number;
}

export interface Response {
  status: number;
  clusterId?: string;
  text: string;
}

interface Broker {
  url: string;
  agent: http.Agent;
  /** Counts how often all connections of `agent` were replaced. */
  generation: number;
  /** That of the last delegated request. */
  delegatedGeneration: number;
}

/** A POST that another thread's transport sends, while this one keeps the choice of the broker. */
export interface DelegatedRequest {
  url: string;
  generation: number;
  clusterId?: string;
  path: string;
  body: string;
  timeoutMs: number;
}

export interface RequestDelegate {
  /** Returns null if it has sent nothing, and the caller must. */
  sendRequest(request: DelegatedRequest): Promise<Response | null>;
}

export type TransportArguments = ConstructorParameters<typeof Transport>;

export function formatPath(...segments: string[]): string {
  for (const segment of segments) {
    if (typeof segment === "string") {
      checkText("a key or name", segment);
    } else if (!Number.isSafeInteger(segment)) {
      const type = segment === null ? "null" : typeof segment;
      throw new TypeError(`a key or name has the type ${type} but must be a string`);
    }
  }
  const invalid = segments.find((segment) => ["", ".", ".."].includes(segment));
  if (invalid !== undefined) {
    throw new TillerError("INVALID_REQUEST", `"${invalid}" cannot be written in a URL path`);
  }
  return `/v1/${segments.map(encodeURIComponent).join("/")}`;
}

/**
 * Sends requests to one broker until it fails, and then to the next. It later returns to its first
 * broker, so that restarts leave the clients evenly distributed.
 */
export class Transport {
  private readonly brokers: Broker[] = [];
  private readonly headers: Record<string, string> = {
    "content-type": "application/json",
    "tiller-accepts-timers": "true",
  };
  private brokerIndex = 0;
  private failbackDelayMs = MIN_FAILBACK_DELAY_MS;
  private failbackTime = 0;

  constructor(
    private readonly urls: readonly string[],
    private readonly token?: string,
    private readonly tls?: SecureContextOptions,
    clusterId?: string,
  ) {
    if (urls.length === 0) {
      throw new TypeError("urls must name at least one broker");
    }
    for (const url of urls) {
      const randomIndex = Math.floor(Math.random() * (this.brokers.length + 1));
      this.brokers.splice(randomIndex, 0, createBroker(url.trim(), tls));
    }
    if (token) {
      this.headers.authorization = `Bearer ${token.trim()}`;
      http.validateHeaderValue("token", this.headers.authorization);
    }
    if (clusterId) {
      this.headers[CLUSTER_HEADER] = clusterId;
    }
  }

  /** Returns what another thread needs for a transport to the same cluster. */
  getArguments(): TransportArguments {
    return [this.urls, this.token, this.tls, this.headers[CLUSTER_HEADER]];
  }

  get brokerCount(): number {
    return this.brokers.length;
  }

  /** Makes one attempt, and returns the reply or throws a TillerError. */
  async sendRequest<T>(
    method: string,
    path: string,
    body = "",
    timeoutMs = ATTEMPT_TIMEOUT_MS,
    index = this.brokerIndex,
    delegate?: RequestDelegate,
    extraHeaders?: Record<string, string>,
  ): Promise<T> {
    const content = Buffer.from(body);
    if (content.length > MAX_REQUEST_BYTES) {
      const detail = `the request has ${content.length} bytes but the limit is ${MAX_REQUEST_BYTES}`;
      throw new NotSentError("TOO_LARGE", detail);
    }
    if (this.brokerIndex !== 0 && performance.now() >= this.failbackTime) {
      void this.failBack();
    }
    const broker = this.brokers[index]!;
    const { url, generation } = broker;
    try {
      const clusterId = this.headers[CLUSTER_HEADER];
      const response =
        (delegate &&
          (await delegate.sendRequest({ url, generation, clusterId, path, body, timeoutMs }))) ??
        (await this.sendToBroker(broker, method, path, content, timeoutMs, extraHeaders));
      if (!response.clusterId) {
        throw createProxyError(broker.url, response);
      }
      if ((this.headers[CLUSTER_HEADER] ??= response.clusterId) !== response.clusterId) {
        throw new NotSentError("UNAVAILABLE", `${broker.url} belongs to another cluster`);
      }
      return parseReply(broker.url, response) as T;
    } catch (cause) {
      const error = toTillerError(cause);
      this.failOver(index, generation, error);
      throw error;
    }
  }

  /** Makes one attempt of a POST with additional `headers`. */
  postWithHeaders<T>(
    path: string,
    body: string,
    timeoutMs: number,
    headers: Record<string, string>,
  ): Promise<T> {
    return this.sendRequest("POST", path, body, timeoutMs, this.brokerIndex, undefined, headers);
  }

  /** Makes one attempt of a POST through `delegate`. */
  postThrough<T>(delegate: RequestDelegate, path: string, body: string): Promise<T> {
    return this.sendRequest("POST", path, body, ATTEMPT_TIMEOUT_MS, this.brokerIndex, delegate);
  }

  /** Serves another thread's transport, whose cluster and replacements of connections it follows. */
  async sendDelegatedRequest(request: DelegatedRequest): Promise<Response> {
    const broker = this.brokers.find(({ url }) => url === request.url)!;
    if (broker.delegatedGeneration < request.generation) {
      broker.delegatedGeneration = request.generation;
      replaceConnections(broker);
    }
    if (request.clusterId) {
      this.headers[CLUSTER_HEADER] = request.clusterId;
    }
    const content = Buffer.from(request.body);
    const response = await this.sendToBroker(
      broker,
      "POST",
      request.path,
      content,
      request.timeoutMs,
    );
    if (response.clusterId) {
      this.headers[CLUSTER_HEADER] ??= response.clusterId;
    }
    return response;
  }

  /**
   * Posts `count` operations in one attempt, to the broker that is `brokerOffset` positions after the
   * current one. Returns their results or throws a TillerError.
   */
  async sendBatch<T extends object>(
    path: string,
    body: string,
    count: number,
    timeoutMs?: number,
    brokerOffset = 0,
    delegate?: RequestDelegate,
  ): Promise<{ results: (T | TillerError)[]; deliveries?: Delivery[] }> {
    const index = (this.brokerIndex + brokerOffset) % this.brokerCount;
    const { generation } = this.brokers[index]!;
    const { results = [], deliveries } = await this.sendRequest<{
      results?: (T | Problem)[];
      deliveries?: Delivery[];
    }>("POST", path, body, timeoutMs, index, delegate);
    if (results.length !== count) {
      const detail = `the reply has ${results.length} results but the request had ${count} operations`;
      throw new TillerError("OUTCOME_UNKNOWN", detail);
    }
    const outcomes = results.map((result) => {
      if (!("code" in result)) {
        return result;
      }
      const error = new TillerError(result.code, result.detail);
      this.failOver(index, generation, error);
      return error;
    });
    return { results: outcomes, deliveries };
  }

  close(): void {
    this.brokers.forEach((broker) => broker.agent.destroy());
  }

  /** Leaves broker `index` if another broker may avoid `error`. */
  private failOver(index: number, generation: number, error: TillerError): void {
    const broker = this.brokers[index]!;
    if (!isRetriable(error) || generation !== broker.generation) {
      return;
    }
    // Behind a TCP load balancer, only a new connection can reach another broker.
    // New connections would add to an overload.
    if (getRefusal(error).code !== "OVERLOADED") {
      replaceConnections(broker);
    }
    if (this.brokerIndex === index) {
      if (index === 0) {
        this.failbackTime = performance.now() + this.failbackDelayMs;
      }
      this.brokerIndex = (index + 1) % this.brokers.length;
    }
  }

  /** Selects the first broker if it is ready. No request waits for this probe. */
  private async failBack(): Promise<void> {
    this.failbackTime = performance.now() + this.failbackDelayMs;
    const probe = this.sendToBroker(
      this.brokers[0]!,
      "GET",
      "/readyz",
      Buffer.alloc(0),
      CONNECT_TIMEOUT_MS,
    );
    const response = await probe.catch(() => null);
    if (response?.status === 200 && response.clusterId === this.headers[CLUSTER_HEADER]) {
      this.brokerIndex = 0;
      this.failbackDelayMs = Math.min(2 * this.failbackDelayMs, MAX_FAILBACK_DELAY_MS);
    }
  }

  private sendToBroker(
    { url, agent }: Broker,
    method: string,
    path: string,
    content: Buffer,
    timeoutMs: number,
    extraHeaders?: Record<string, string>,
  ): Promise<Response> {
    return new Promise((resolve, reject) => {
      const usesTls = agent instanceof https.Agent;
      const request = (usesTls ? https : http).request(url + path, {
        method,
        agent,
        headers: extraHeaders ? { ...this.headers, ...extraHeaders } : this.headers,
      });
      let connected = false;
      const failRequest = (error: NodeJS.ErrnoException) => {
        const cause = `${url}: ${error.message || error.code}`;
        reject(
          connected
            ? new TillerError("OUTCOME_UNKNOWN", `no response from ${cause}`)
            : new NotSentError("UNAVAILABLE", `cannot connect to ${cause}`),
        );
      };
      request.on("error", failRequest);
      request.on("timeout", () => request.destroy(new Error("timed out")));
      request.on("socket", (socket) => {
        // Nothing is written before this, so an earlier failure certainly had no effect.
        const writeRequest = () => {
          connected = true;
          socket.setTimeout(timeoutMs);
          request.end(content);
        };
        if (socket.connecting) {
          socket.setTimeout(Math.min(timeoutMs, CONNECT_TIMEOUT_MS));
          socket.once(usesTls ? "secureConnect" : "connect", writeRequest);
        } else {
          writeRequest();
        }
      });
      request.on("response", (response) => {
        const clusterId = response.headers[CLUSTER_HEADER]?.toString();
        const chunks: Buffer[] = [];
        response.on("data", (chunk: Buffer) => chunks.push(chunk));
        response.on("end", () =>
          resolve({
            status: response.statusCode!,
            clusterId,
            text: Buffer.concat(chunks).toString(),
          }),
        );
        response.on("error", failRequest);
      });
    });
  }
}

function createBroker(url: string, tls: SecureContextOptions | undefined): Broker {
  if (!/^https?:\/\//i.test(url)) {
    throw new TypeError(`the URL is "${url}" but must be like "http://localhost:7401"`);
  }
  const { protocol, origin, pathname } = new URL(url);
  if (tls && protocol === "http:") {
    throw new TypeError(`the URL is "${url}" but the option tls requires https`);
  }
  const options = { keepAlive: true, timeout: MAX_IDLE_MS, ...tls };
  return {
    url: origin + pathname.replace(/\/$/, ""),
    agent: protocol === "https:" ? new https.Agent(options) : new http.Agent(options),
    generation: 0,
    delegatedGeneration: 0,
  };
}

/** Closes the idle connections, and each of the others after its response. */
function replaceConnections(broker: Broker): void {
  broker.generation++;
  for (const socket of Object.values(broker.agent.freeSockets).flat()) {
    socket?.destroy();
  }
  for (const socket of Object.values(broker.agent.sockets).flat()) {
    if (socket && !socket.listeners("free").includes(destroySocket)) {
      socket.once("free", destroySocket);
    }
  }
}

function destroySocket(this: Socket): void {
  this.destroy();
}

function parseReply(url: string, response: Response): object {
  let reply: Partial<Problem> | null;
  try {
    reply = JSON.parse(response.text) as Partial<Problem> | null;
  } catch {
    reply = null;
  }
  if (reply && response.status === 200) {
    return reply;
  }
  if (reply?.code && ERROR_CODES.includes(reply.code) && reply.detail !== undefined) {
    if (reply.min_idle_ms) {
      throw new IdleSessionError(reply.detail, reply.min_idle_ms);
    }
    throw reply.ticket
      ? new StaleTicketError(reply.detail, reply.ticket)
      : new TillerError(reply.code, reply.detail);
  }
  throw createProxyError(url, response);
}

function createProxyError(url: string, { status, text }: Response): TillerError {
  const detail =
    `${url} answered with status ${status} but not with a Tiller reply and its ` +
    `${CLUSTER_HEADER} header: ${JSON.stringify(text.slice(0, MAX_EXCERPT_LENGTH))}`;
  const code = PROXY_REFUSAL_CODES[status];
  return code
    ? new UnconfirmedRefusalError(
        new TillerError(code, detail),
        "the response is not from a broker",
      )
    : new TillerError("OUTCOME_UNKNOWN", detail);
}
