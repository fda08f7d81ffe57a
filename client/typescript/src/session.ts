import { getFailure, hasCode } from "./errors.js";
import { type RetryOptions, retryRequest } from "./retry.js";
import { formatPath, type Transport } from "./transport.js";

const CLOSE_TIMEOUT_MS = 1000;

export interface OpenReply {
  epoch: number;
  next_sequence: number;
}

/** The identity and sequence that deduplicate a producer's retries. Calls must not overlap. */
export interface Session {
  /** Stores all the encoded `messages` or none. The first is for `queue`. */
  storeMessages(messages: string[], options: RetryOptions, queue: string): Promise<void>;
  close?(): Promise<void>;
}

/** One epoch of a producer ID. */
export class EpochSession implements Session {
  readonly epoch: number;
  nextSequence: number;

  constructor(
    private readonly transport: Transport,
    readonly producerId: string,
    reply: OpenReply,
  ) {
    this.epoch = reply.epoch;
    this.nextSequence = reply.next_sequence;
  }

  async storeMessages(messages: string[], options: RetryOptions): Promise<void> {
    const path = formatPath("producers", this.producerId, "send");
    const position = `"epoch":${this.epoch},"first_sequence":${this.nextSequence}`;
    const body = `{${position},"messages":[${messages.join()}]}`;
    await retryRequest(() => this.transport.sendRequest("POST", path, body), options);
    this.nextSequence += messages.length;
  }
}

/** Opens a session on demand, and replaces one that expired or has an unknown outcome. */
export class AnonymousSession implements Session {
  private session?: EpochSession;
  private abandoned = false;

  constructor(private readonly transport: Transport) {}

  async storeMessages(messages: string[], options: RetryOptions, queue: string): Promise<void> {
    if (this.session && this.abandoned) {
      // Otherwise its unanswered messages could be stored after these.
      await this.callApi(getClosePath(this.session), {}, options);
      this.session = undefined;
      this.abandoned = false;
    }
    const isNew = !this.session;
    this.session ??= await this.openSession(queue, options);
    try {
      await this.session.storeMessages(messages, options);
    } catch (error) {
      this.abandoned = hasCode(error, "OUTCOME_UNKNOWN");
      if (!hasCode(error, "SESSION_EXPIRED") || isNew) {
        throw error;
      }
      this.session = undefined;
      await this.storeMessages(messages, options, queue);
    }
  }

  async close(): Promise<void> {
    if (this.session) {
      // If this fails, the brokers delete the idle session by themselves.
      const path = getClosePath(this.session);
      await getFailure(this.transport.sendRequest("POST", path, "", CLOSE_TIMEOUT_MS));
    }
  }

  private async openSession(queue: string, options: RetryOptions): Promise<EpochSession> {
    const path = formatPath("producers");
    const reply = await this.callApi<OpenReply & { id: string }>(path, { queue }, options);
    return new EpochSession(this.transport, reply.id, reply);
  }

  private callApi<T>(path: string, body: object, options: RetryOptions): Promise<T> {
    const attempt = () => this.transport.sendRequest<T>("POST", path, JSON.stringify(body));
    return retryRequest(attempt, { ...options, hasEffect: false });
  }
}

function getClosePath(session: EpochSession): string {
  return formatPath("producers", session.producerId, "close");
}
