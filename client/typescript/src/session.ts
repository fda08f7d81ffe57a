import {
  checkRange,
  getFailure,
  getRefusal,
  hasCode,
  IdleSessionError,
  NotSentError,
  TillerError,
} from "./errors.js";
import { type RetryOptions, retryRequest } from "./retry.js";
import { formatPath, type Transport } from "./transport.js";

/** Marks the name of a topic. No name of a queue starts with it. */
export const TOPIC_PREFIX = "#";

const CLOSE_TIMEOUT_MS = 1000;
/** Allows for a shard's clock that advances in steps, or faster than this one. */
const CLOCK_MARGIN_FACTOR = 2;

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
  /** A copy of a failed request may store the sequences below this one. */
  private unknownEndSequence = 0;
  private sendStartTime = 0;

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

  /** An error describes one copy of the request, so pass it to `resolveFailedSend`. */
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
    this.sendStartTime = performance.now();
    const error = await getFailure(retryRequest(attempt, options));
    if (!error) {
      this.nextSequence = endSequence;
      return;
    }
    if (!(error instanceof NotSentError)) {
      this.unknownEndSequence = Math.max(this.unknownEndSequence, endSequence);
    }
    throw error;
  }

  /**
   * Returns null if the failed send's sequence is stored. Otherwise fences the session, and returns
   * the error that is true of all the send's copies.
   */
  async resolveFailedSend(
    error: TillerError,
    options: RetryOptions,
    { isNamed }: { isNamed: boolean },
  ): Promise<TillerError | null> {
    if (this.nextSequence >= this.unknownEndSequence) {
      return error;
    }
    const refusal = getRefusal(error);
    const body = { unstored_sequence: this.nextSequence, epoch: isNamed ? this.epoch : undefined };
    const closeError = await getFailure(callApi(this.transport, getClosePath(this), body, options));
    if (closeError?.code === "CONFLICT") {
      return null;
    }
    if (closeError && (error.code === "OUTCOME_UNKNOWN" || !this.wasIdleDuringSend(closeError))) {
      const detail = `the send failed with ${refusal.message}; its close with ${closeError.message}`;
      return new TillerError("OUTCOME_UNKNOWN", detail);
    }
    return hasCode(refusal, "OUTCOME_UNKNOWN")
      ? new TillerError("UNAVAILABLE", refusal.detail)
      : refusal;
  }

  /** Returns whether `error` proves that the session stored no copy of the last send. */
  wasIdleDuringSend(error: TillerError): boolean {
    const elapsedMs = performance.now() - this.sendStartTime;
    return error instanceof IdleSessionError && elapsedMs * CLOCK_MARGIN_FACTOR < error.minIdleMs;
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
      await callApi(this.transport, getClosePath(this.session), {}, options);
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
      const failure = await session.resolveFailedSend(error, options, { isNamed: false });
      if (failure) {
        this.abandoned = true;
        throw failure;
      }
      session.nextSequence += messages.length;
      return;
    }
    this.session = undefined;
    if (!session.wasIdleDuringSend(error)) {
      const detail = `a copy of the send may have been stored before ${getRefusal(error).message}`;
      throw new TillerError("OUTCOME_UNKNOWN", detail);
    }
    if (isNew) {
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

  private async openSession(queue: string, options: RetryOptions): Promise<EpochSession> {
    const path = formatPath("producers");
    const hint = queue.startsWith(TOPIC_PREFIX) ? {} : { queue };
    const reply = await callApi<OpenReply>(this.transport, path, hint, options);
    return new EpochSession(this.transport, reply);
  }
}

function callApi<T>(
  transport: Transport,
  path: string,
  body: object,
  options: RetryOptions,
): Promise<T> {
  const attempt = (timeoutMs: number) =>
    transport.sendRequest<T>("POST", path, JSON.stringify(body), timeoutMs);
  return retryRequest(attempt, { ...options, hasEffect: false });
}

function getClosePath(session: EpochSession): string {
  return formatPath("producers", session.producerId, "close");
}
