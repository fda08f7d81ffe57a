import {
  checkRange,
  getFailure,
  getRefusal,
  hasCode,
  NotSentError,
  TillerError,
  UnconfirmedRefusalError,
} from "./errors.js";
import { type RetryOptions, retryRequest } from "./retry.js";
import { formatPath, type Transport } from "./transport.js";

const CLOSE_TIMEOUT_MS = 1000;

export interface OpenReply {
  id: string;
  epoch: number;
  next_sequence: number;
}

/** The identity and sequence that deduplicate a producer's retries. Calls must not overlap. */
export interface Session {
  /** Stores all the encoded `messages` or none. The first is for `queue`. */
  storeMessages(messages: string[], options: RetryOptions, queue: string): Promise<void>;
  close?(): Promise<void>;
}

/**
 * One epoch of a producer ID. A copy of a failed request may still arrive. So after a failure, the
 * caller may only pass the same messages again, or some of the first ones.
 */
export class EpochSession implements Session {
  readonly producerId: string;
  readonly epoch: number;
  nextSequence: number;
  private unknownEndSequence = 0;

  constructor(
    private readonly transport: Transport,
    reply: OpenReply,
  ) {
    this.producerId = reply.id;
    // Above this limit, a number rounds two sequences to the same value.
    this.epoch = checkRange("the epoch", reply.epoch, 0, Number.MAX_SAFE_INTEGER);
    this.nextSequence = checkRange(
      "the next sequence",
      reply.next_sequence,
      1,
      Number.MAX_SAFE_INTEGER,
    );
  }

  async storeMessages(messages: string[], options: RetryOptions): Promise<void> {
    const endSequence = this.nextSequence + messages.length;
    if (!Number.isSafeInteger(endSequence)) {
      const detail = `a sequence must be below ${Number.MAX_SAFE_INTEGER} in JavaScript`;
      throw new NotSentError("INVALID_REQUEST", detail);
    }
    const path = formatPath("producers", this.producerId, "send");
    const position = `"epoch":${this.epoch},"first_sequence":${this.nextSequence}`;
    const body = `{${position},"messages":[${messages.join()}]}`;
    const attempt = (timeoutMs: number) =>
      this.transport.sendBatch(path, body, messages.length, timeoutMs);
    const error = await getFailure(retryRequest(attempt, options));
    if (!error) {
      this.nextSequence = endSequence;
      return;
    }
    if (error.code === "OUTCOME_UNKNOWN") {
      this.unknownEndSequence = Math.max(this.unknownEndSequence, endSequence);
    } else if (this.nextSequence < this.unknownEndSequence) {
      throw new UnconfirmedRefusalError(error, "an earlier request may have stored it");
    }
    throw error;
  }
}

/** Opens a session on demand, and replaces it after a failed send. */
export class AnonymousSession implements Session {
  private session?: EpochSession;
  private abandoned = false;

  constructor(private readonly transport: Transport) {}

  async storeMessages(messages: string[], options: RetryOptions, queue: string): Promise<void> {
    if (this.session && this.abandoned) {
      // Unless it was fenced, its unanswered messages could be stored after these.
      await this.callApi(getClosePath(this.session), {}, options);
      this.session = undefined;
      this.abandoned = false;
    }
    const isNew = !this.session;
    const session = (this.session ??= await this.openSession(queue, options));
    const error = await getFailure(session.storeMessages(messages, options));
    if (!error) {
      return;
    }
    if (error instanceof NotSentError) {
      throw error;
    }
    if (getRefusal(error).code !== "SESSION_EXPIRED") {
      await this.resolveFailedSend(session, error, options);
      session.nextSequence += messages.length;
      return;
    }
    this.session = undefined;
    if (error.code !== "SESSION_EXPIRED" || isNew) {
      throw error;
    }
    await this.storeMessages(messages, options, queue);
  }

  async close(): Promise<void> {
    if (this.session) {
      // If this fails, the brokers delete the idle session by themselves.
      const path = getClosePath(this.session);
      await getFailure(this.transport.sendRequest("POST", path, "", CLOSE_TIMEOUT_MS));
    }
  }

  /** Resolves if a copy of the send was stored. Otherwise fences `session` and rejects. */
  private async resolveFailedSend(
    session: EpochSession,
    error: TillerError,
    options: RetryOptions,
  ): Promise<void> {
    const refusal = getRefusal(error);
    const body = { unstored_sequence: session.nextSequence };
    const closeError = await getFailure(this.callApi(getClosePath(session), body, options));
    if (!closeError) {
      this.abandoned = true;
      throw hasCode(refusal, "OUTCOME_UNKNOWN")
        ? new TillerError("UNAVAILABLE", refusal.detail)
        : refusal;
    }
    if (closeError.code !== "CONFLICT") {
      this.abandoned = true;
      if (
        hasCode(closeError, "UNAUTHENTICATED", "SESSION_EXPIRED") &&
        error.code !== "OUTCOME_UNKNOWN"
      ) {
        throw error;
      }
      const detail = `the send failed with ${refusal.message}; its close with ${closeError.message}`;
      throw new TillerError("OUTCOME_UNKNOWN", detail);
    }
  }

  private async openSession(queue: string, options: RetryOptions): Promise<EpochSession> {
    const path = formatPath("producers");
    const reply = await this.callApi<OpenReply>(path, { queue }, options);
    return new EpochSession(this.transport, reply);
  }

  private callApi<T>(path: string, body: object, options: RetryOptions): Promise<T> {
    const attempt = (timeoutMs: number) =>
      this.transport.sendRequest<T>("POST", path, JSON.stringify(body), timeoutMs);
    return retryRequest(attempt, { ...options, hasEffect: false });
  }
}

function getClosePath(session: EpochSession): string {
  return formatPath("producers", session.producerId, "close");
}
