import type { SecureContextOptions } from "node:tls";
import { isGeneratorFunction } from "node:util/types";
import { BackupRenewer } from "./backup-renewer.js";
import { Closeable } from "./closeable.js";
import { MAX_TIMEOUT_MS } from "./condition.js";
import {
  checkOptionNames,
  checkRange,
  StaleTicketError,
  TillerError,
  toTillerError,
} from "./errors.js";
import {
  addIdempotency,
  createIdempotentAttempt,
  getIdempotentOutcome,
  type IdempotentReceipt,
  type IdempotentSendOptions,
} from "./idempotent.js";
import { HandlerIsolation } from "./isolation.js";
import { checkLimits } from "./limits.js";
import {
  type Content,
  decodeState,
  encodeMessage,
  type SendOptions,
  describeDestination,
  type Destination,
  checkHeaders,
} from "./messages.js";
import { NamedProducer, Producer, type ProducerSettings } from "./producer.js";
import { retryRequest } from "./retry.js";
import { AnonymousSession, EpochSession, type OpenReply } from "./session.js";
import { addTraceContext, type TraceHeaders } from "./tracing.js";
import type { Handler } from "./transaction.js";
import { formatPath, REQUEST_TIMEOUT_MS, Transport } from "./transport.js";
import { Worker, type WorkerOptions } from "./worker.js";

export interface ClientOptions {
  /** The access token of a secured cluster. */
  token?: string;
  /** The TLS settings for https addresses, such as the trusted authority `ca`. */
  tls?: SecureContextOptions;
  /** How long a send or commit is retried. The default is 60 s. */
  sendTimeoutMs?: number;
  /** The memory for the unsaved messages of each producer. The default is 256 MiB. */
  sendBufferBytes?: number;
  /** Returns the caller's W3C trace headers, for its sends and outputs. */
  traceContext?: () => TraceHeaders;
}

/** Settings or counts of a queue under their HTTP names, such as `lease_ms` and `ready`. */
export type QueueFields = Record<string, string | number | boolean | null>;

/** A topic, with the HTTP API's field names. */
export interface TopicSummary {
  name: string;
  id: number;
  idempotency_window_ms: number;
  created_at: string;
  subscription_count: number;
}

/** A topic with the subscriptions that the token may see. */
export interface TopicInfo extends TopicSummary {
  subscriptions: { topic: string; queue: string; header_equals: Record<string, string> }[];
}

/** The limits of a quota, with the HTTP API's field names. 0 removes a limit. */
export interface QuotaLimits {
  max_bytes?: number;
  max_queues?: number;
  max_sends_per_s?: number;
}

/** The connections to one cluster. Share one in a process. */
export class Client extends Closeable {
  private readonly transport: Transport;
  private readonly backupRenewer: BackupRenewer;
  private readonly settings: ProducerSettings;
  private readonly workers = new Set<Worker>();
  private readonly producers = new Set<Producer>();
  private readonly aborter = new AbortController();
  private readonly isolation = new HandlerIsolation();
  private closing = false;
  /** Until then, a closing client serves the calls that its handlers may make. */
  private workersClosed = false;

  /** @param urls The HTTP addresses of some brokers, as an array or separated by commas. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    super();
    checkOptionNames(options, ["token", "tls", "sendTimeoutMs", "sendBufferBytes", "traceContext"]);
    const { token, tls, sendTimeoutMs = 60_000, sendBufferBytes = 256 << 20 } = options;
    this.settings = {
      sendTimeoutMs: checkRange("sendTimeoutMs", sendTimeoutMs, 100, MAX_TIMEOUT_MS),
      sendBufferBytes: checkRange("sendBufferBytes", sendBufferBytes, 1, Number.MAX_SAFE_INTEGER),
      traceContext: options.traceContext,
      onClosed: (producer) => this.producers.delete(producer),
    };
    this.transport = new Transport(typeof urls === "string" ? urls.split(",") : urls, token, tls);
    this.backupRenewer = new BackupRenewer(this.transport);
  }

  /** Returns an anonymous producer, which deduplicates its own retries. */
  openProducer(): Producer {
    this.requireOpen();
    const producer = new Producer(new AnonymousSession(this.transport), this.settings);
    this.producers.add(producer);
    return producer;
  }

  /**
   * Opens `name`, which fences its previous holder. Rejects with SESSION_EXPIRED if the name was
   * deleted since `previousEpoch`, which is 0 at first, and with a RangeError if its next sequence is
   * not a safe integer.
   */
  async openNamedProducer(name: string, previousEpoch = 0): Promise<NamedProducer> {
    this.requireOpen();
    checkRange("previousEpoch", previousEpoch, 0, Number.MAX_SAFE_INTEGER);
    const path = formatPath("producers", name, "open");
    const reply = await this.writeWithTicket<OpenReply>("POST", path, {
      previous_epoch: previousEpoch,
    });
    this.requireOpen();
    const producer = new NamedProducer(new EpochSession(this.transport, reply), this.settings);
    this.producers.add(producer);
    return producer;
  }

  /**
   * Saves a message, unless the queue has saved one with the same `key` and `idempotencyKey` within
   * its window. Rejects with CONFLICT if that message had other content. A refusal whose cause can
   * end, such as QUEUE_NOT_FOUND, is the detail of an OUTCOME_UNKNOWN, since a proxy's copy may be
   * stored.
   */
  async sendIdempotent(
    queue: Destination,
    key: string | null,
    body: Content,
    { idempotencyKey, createdAtMs, ...sendOptions }: IdempotentSendOptions,
  ): Promise<IdempotentReceipt> {
    this.requireOpen();
    const { traceContext, sendTimeoutMs } = this.settings;
    const options: SendOptions | undefined = traceContext
      ? addTraceContext(sendOptions, traceContext())
      : sendOptions;
    const message = encodeMessage(queue, key, body, options);
    checkLimits(queue, key, body, options);
    const content = addIdempotency(message, idempotencyKey, createdAtMs);
    const [kind, name] = describeDestination(queue);
    const path = formatPath(`${kind}s`, name, "messages");
    const reply = await retryRequest(createIdempotentAttempt(this.transport, path, content), {
      deadline: performance.now() + sendTimeoutMs,
      signal: this.aborter.signal,
    }).catch((error: unknown) => {
      throw getIdempotentOutcome(toTillerError(error));
    });
    return { messageId: reply.message_id, duplicate: reply.duplicate };
  }

  /** Calls `handler` for the messages of `queue`. The worker keeps the process alive. */
  startWorker(queue: string, handler: Handler, options: WorkerOptions = {}): Worker {
    if (this.closing) {
      throw new TillerError("UNAVAILABLE", "the client is closed");
    }
    if (typeof handler !== "function") {
      throw new TypeError(`handler has the type ${typeof handler} but must be a function`);
    }
    if (isGeneratorFunction(handler)) {
      throw new TypeError("handler must not be a generator function, whose call runs no code");
    }
    const worker = new Worker(this.transport, queue, handler, options, {
      ...this.settings,
      backupRenewer: this.backupRenewer,
      isolation: this.isolation,
      onClosed: (closedWorker) => this.workers.delete(closedWorker),
    });
    this.workers.add(worker);
    return worker;
  }

  /** Returns a key's state, or null if it is unset. The read is linearizable. */
  async readState(queue: string, key: string): Promise<Buffer | null> {
    const path = formatPath("queues", queue, "keys", key, "state");
    return decodeState(await this.readApi(path));
  }

  /** Creates a queue, or changes the given settings. */
  async putQueue(queue: string, settings: QueueFields = {}): Promise<QueueFields> {
    return this.writeWithTicket("PUT", formatPath("queues", queue), settings);
  }

  /** Returns a queue's settings and counts. */
  async getQueue(queue: string): Promise<QueueFields> {
    return this.readApi(formatPath("queues", queue));
  }

  /** Creates a topic or changes its `idempotency_window_ms`, and returns its HTTP fields. */
  async putTopic(topic: string, settings: QueueFields = {}): Promise<TopicInfo> {
    return this.writeWithTicket("PUT", formatPath("topics", topic), settings);
  }

  /** Returns a topic with its subscriptions. */
  async getTopic(topic: string): Promise<TopicInfo> {
    return this.readApi(formatPath("topics", topic));
  }

  /** Returns the topics whose names start with `prefix`. */
  async listTopics(prefix = ""): Promise<TopicSummary[]> {
    const topics: TopicSummary[] = [];
    const query = new URLSearchParams({ prefix });
    for (;;) {
      const page = await this.readApi<{ topics: TopicSummary[]; next_after: string | null }>(
        `${formatPath("topics")}?${query.toString()}`,
      );
      topics.push(...page.topics);
      if (page.next_after === null) {
        return topics;
      }
      query.set("after", page.next_after);
    }
  }

  /** Deletes a topic and its subscriptions. The queues keep their copies. */
  async deleteTopic(topic: string): Promise<void> {
    const { id } = await this.getTopic(topic);
    await this.writeWithTicket("DELETE", formatPath("topics", topic), undefined, { id: `${id}` });
  }

  /** Gives `queue` a copy of each later message of `topic` that has all of `headerEquals`. */
  async putSubscription(
    topic: string,
    queue: string,
    headerEquals: Readonly<Record<string, string>> = {},
  ): Promise<void> {
    checkHeaders(headerEquals);
    const path = formatPath("topics", topic, "subscriptions", queue);
    await this.writeWithTicket("PUT", path, { header_equals: headerEquals });
  }

  /** Ends a subscription, if it exists. */
  async deleteSubscription(topic: string, queue: string): Promise<void> {
    await this.writeWithTicket("DELETE", formatPath("topics", topic, "subscriptions", queue));
  }

  /** Creates a quota, or changes the given limits. Returns its limits and usage. */
  async setQuota(prefix: string, limits: QuotaLimits): Promise<QueueFields> {
    return this.writeWithTicket("PUT", formatPath("quotas", prefix), limits);
  }

  /** Returns the limits and usage of each quota on whose prefix the token has a right. */
  async listQuotas(): Promise<QueueFields[]> {
    return (await this.readApi<{ quotas: QueueFields[] }>(formatPath("quotas"))).quotas;
  }

  /** Removes a quota, if it exists. */
  async deleteQuota(prefix: string): Promise<void> {
    await this.writeWithTicket("DELETE", formatPath("quotas", prefix));
  }

  /** Gives a token a second secret, and returns it. After OUTCOME_UNKNOWN, cancel first. */
  async rotateToken(name: string): Promise<string> {
    const path = formatPath("tokens", name, "rotate");
    return (await this.writeWithTicket<{ secret: string }>("POST", path)).secret;
  }

  /** Revokes the older secret of a token, if it has two. */
  async finishTokenRotation(name: string): Promise<void> {
    await this.writeWithTicket("POST", formatPath("tokens", name, "finish-rotation"));
  }

  /** Revokes the newer secret of a token, if it has two. */
  async cancelTokenRotation(name: string): Promise<void> {
    await this.writeWithTicket("POST", formatPath("tokens", name, "cancel-rotation"));
  }

  protected override async finishWork(timeoutMs: number): Promise<void> {
    this.closing = true;
    const deadline = performance.now() + timeoutMs;
    const closeResource = (resource: Closeable) => resource.close(deadline - performance.now());
    // Workers close first, because their handlers may use the producers.
    if (this.workers.size > 0) {
      await Promise.all([...this.workers].map(closeResource));
    }
    this.workersClosed = true;
    await Promise.all([...this.producers].map(closeResource));
    this.aborter.abort();
    this.backupRenewer.close();
    this.transport.close();
  }

  private readApi<T>(path: string): Promise<T> {
    return this.retryAttempt(() => this.transport.sendRequest("GET", path), false);
  }

  /** Makes a write whose late copy cannot undo a later one. */
  private writeWithTicket<T>(
    method: string,
    path: string,
    body?: object,
    guards: Record<string, string> = {},
  ): Promise<T> {
    const content = body ? JSON.stringify(body) : "";
    let ticket = "";
    return this.retryAttempt(async () => {
      // A request without a ticket only fetches one.
      for (let remainingCount = ticket ? 1 : 2; remainingCount > 0; remainingCount--) {
        try {
          const query = new URLSearchParams({ ...guards, ticket }).toString();
          return await this.transport.sendRequest<T>(method, `${path}?${query}`, content);
        } catch (error) {
          if (!(error instanceof StaleTicketError)) {
            throw error;
          }
          ticket = error.ticket;
        }
      }
      const detail = "another write, or a copy of this one, invalidated the request's ticket";
      throw new TillerError("OUTCOME_UNKNOWN", detail);
    }, true);
  }

  private retryAttempt<T>(attempt: () => Promise<T>, hasEffect: boolean): Promise<T> {
    const deadline = performance.now() + REQUEST_TIMEOUT_MS;
    return retryRequest(attempt, { deadline, signal: this.aborter.signal, hasEffect });
  }

  private requireOpen(): void {
    if (this.workersClosed) {
      throw new TillerError("UNAVAILABLE", "the client is closed");
    }
  }
}
