import { Closeable } from "./closeable.js";
import { Condition } from "./condition.js";
import {
  formatError,
  getFailure,
  getRefusal,
  hasCode,
  isContentRefusal,
  isQueueRefusal,
  TillerError,
  UnconfirmedRefusalError,
} from "./errors.js";
import { checkLimits } from "./limits.js";
import { type Content, encodeMessage, type SendOptions, type Destination } from "./messages.js";
import type { RetryOptions } from "./retry.js";
import { type EpochSession, type Session, TOPIC_PREFIX } from "./session.js";
import { addTraceContext, type TraceHeaders } from "./tracing.js";

const MAX_BATCH_COUNT = 5000;
const MAX_BATCH_BYTES = 4 << 20;
const MIN_REQUEST_BYTES = 256 << 10;
/** A request is sized to take this long, since its upload must fit in the timeout of one attempt. */
const TARGET_REQUEST_DURATION_MS = 2000;
/** A batch is retried until its last deadline, so its deadlines must be close together. */
const MAX_DEADLINE_SPREAD_MS = 1000;
/** The memory of a send's promise and bookkeeping. */
const SEND_OVERHEAD_BYTES = 500;
/** `waitForCapacity` waits until at most this part of the buffer is in use. */
const CAPACITY_RATIO = 1 / 8;

export interface ProducerSettings {
  sendTimeoutMs: number;
  sendBufferBytes: number;
  traceContext?: () => TraceHeaders;
  onClosed(producer: Producer): void;
}

interface PendingSend {
  /** The name of the queue, or TOPIC_PREFIX and that of the topic. */
  queue: string;
  key: string | null;
  encoded: string;
  deadline: number;
  resolve(): void;
  reject(error: TillerError): void;
}

type Refusals = Map<string, TillerError>;

interface Batch {
  sends: PendingSend[];
  byteCount: number;
}

/** Batches and retries sends. Each is stored once, in its key's call order. */
export class Producer extends Closeable {
  private readonly waitingBatches: Batch[] = [];
  private readonly condition = new Condition();
  private readonly aborter = new AbortController();
  private activeBatch?: Batch;
  private maxRequestBytes = MIN_REQUEST_BYTES;
  private acceptedBytes = 0;
  private resolvedBytes = 0;
  protected refusal?: TillerError;

  constructor(
    private readonly session: Session,
    private readonly settings: ProducerSettings,
  ) {
    super();
  }

  /**
   * Resolves when the message is saved, or rejects with a TillerError: with OVERLOADED at once if
   * the send buffer is full. A message whose `key` is null has no order and no state.
   */
  send(
    queue: Destination,
    key: string | null,
    body: Content,
    options?: SendOptions,
  ): Promise<void> {
    return new Promise((resolve, reject) => {
      try {
        if (this.settings.traceContext) {
          options = addTraceContext(options, this.settings.traceContext());
        }
        const encoded = encodeMessage(queue, key, body, options);
        checkLimits(queue, key, body, options);
        const deadline = performance.now() + this.settings.sendTimeoutMs;
        const name = typeof queue === "string" ? queue : TOPIC_PREFIX + queue.topic;
        this.enqueueSend({ queue: name, key, encoded, deadline, resolve, reject });
      } catch (error) {
        this.onSendFailed?.(error, false);
        throw error;
      }
    });
  }

  /** Resolves when most of the send buffer is free. Await it in a loop that does not await sends. */
  waitForCapacity(): Promise<void> {
    const maxBytes = this.settings.sendBufferBytes * CAPACITY_RATIO;
    return this.condition.waitUntil(() => this.bufferedBytes <= maxBytes);
  }

  /** Resolves when every earlier send has succeeded or failed. */
  flush(): Promise<void> {
    const endOffset = this.acceptedBytes;
    return this.condition.waitUntil(() => this.resolvedBytes >= endOffset);
  }

  /** Returns the error that is true of all copies, which an anonymous session's already is. */
  protected confirmFailure?(error: TillerError, options: RetryOptions): Promise<TillerError>;

  protected onSendFailed?(error: unknown, wasEnqueued: boolean): void;

  /** Bisects the queues if one of them was refused. Each key keeps its order. */
  protected splitSends(sends: PendingSend[], error: TillerError): PendingSend[][] {
    if (!isQueueRefusal(error)) {
      return bisectList(sends);
    }
    const queues = [...new Set(sends.map((send) => send.queue))];
    const halves = bisectList(queues)
      .map((half) => new Set(half))
      .map((half) => sends.filter((send) => half.has(send.queue)));
    // A topic and any other destination may lead to one queue.
    const hasTopic = queues.some((queue) => queue.startsWith(TOPIC_PREFIX));
    return hasTopic && haveCommonKey(halves[0]!, halves[1]!) ? bisectList(sends) : halves;
  }

  protected override async finishWork(timeoutMs: number): Promise<void> {
    this.refusal ??= new TillerError("UNAVAILABLE", "the producer is closed");
    await this.condition.waitUntil(() => this.bufferedBytes === 0, timeoutMs);
    if (this.bufferedBytes === 0) {
      await this.session.close?.();
    } else {
      this.abortSends(
        new TillerError("OUTCOME_UNKNOWN", "the producer was closed before the response arrived"),
        new TillerError("UNAVAILABLE", "the producer was closed before the message was sent"),
      );
    }
    this.settings.onClosed(this);
  }

  protected abortSends(activeError: TillerError, waitingError: TillerError): void {
    this.aborter.abort();
    this.activeBatch?.sends.forEach((send) => send.reject(activeError));
    for (const batch of this.waitingBatches) {
      batch.sends.forEach((send) => send.reject(waitingError));
    }
  }

  private get bufferedBytes(): number {
    return this.acceptedBytes - this.resolvedBytes;
  }

  private enqueueSend(send: PendingSend): void {
    if (this.refusal) {
      throw this.refusal;
    }
    if (this.bufferedBytes >= this.settings.sendBufferBytes) {
      const detail = "the unsaved messages exceed sendBufferBytes; await waitForCapacity() first";
      throw new TillerError("OVERLOADED", detail);
    }
    if (this.bufferedBytes === 0) {
      setImmediate(() => void this.sendBatches());
    }
    let batch = this.waitingBatches.at(-1);
    if (!batch || !hasCapacity(batch, send)) {
      batch = { sends: [], byteCount: 0 };
      this.waitingBatches.push(batch);
    }
    batch.sends.push(send);
    batch.byteCount += send.encoded.length + SEND_OVERHEAD_BYTES;
    this.acceptedBytes += send.encoded.length + SEND_OVERHEAD_BYTES;
  }

  private async sendBatches(): Promise<void> {
    while ((this.activeBatch = this.waitingBatches.shift())) {
      await this.storeBatch(this.activeBatch.sends);
      this.resolvedBytes += this.activeBatch.byteCount;
      this.condition.notifyAll();
    }
  }

  private async storeBatch(sends: PendingSend[]): Promise<void> {
    const { deadline } = sends.at(-1)!;
    for (let start = 0, end = 0; start < sends.length; start = end) {
      const startTime = performance.now();
      if (startTime >= deadline) {
        const detail = "sendTimeoutMs elapsed behind earlier sends";
        this.failSends(sends.slice(start), new TillerError("UNAVAILABLE", detail));
        return;
      }
      let byteCount = 0;
      while (end < sends.length && byteCount < this.maxRequestBytes) {
        byteCount += sends[end++]!.encoded.length;
      }
      await this.storeSends(sends.slice(start, end), deadline, new Map());
      const bytesPerMs = byteCount / Math.max(1, performance.now() - startTime);
      this.maxRequestBytes = Math.max(MIN_REQUEST_BYTES, bytesPerMs * TARGET_REQUEST_DURATION_MS);
    }
  }

  /** `refusals` collects the destinations that were refused in earlier parts of the request. */
  private async storeSends(
    sends: PendingSend[],
    deadline: number,
    refusals: Refusals,
  ): Promise<void> {
    sends = refusals.size > 0 ? failRefusedSends(sends, refusals) : sends;
    if (sends.length === 0) {
      return;
    }
    const options = { deadline, signal: this.aborter.signal };
    const messages = sends.map((send) => send.encoded);
    const error = await getFailure(this.session.storeMessages(messages, options, sends[0]!.queue));
    if (!error) {
      sends.forEach((send) => send.resolve());
    } else if (!options.signal.aborted && mayHaveValidSends(sends, error)) {
      for (const part of this.splitSends(sends, error)) {
        await this.storeSends(part, deadline, refusals);
      }
    } else {
      const failure = (await this.confirmFailure?.(error, options)) ?? error;
      if (failure.code !== "OUTCOME_UNKNOWN" && isQueueRefusal(failure)) {
        refusals.set(sends[0]!.queue, failure);
      }
      this.failSends(sends, failure);
    }
  }

  private failSends(sends: PendingSend[], error: TillerError): void {
    sends.forEach((send) => send.reject(error));
    if (!this.aborter.signal.aborted) {
      this.onSendFailed?.(error, true);
    }
  }
}

/** A producer that can resume after a restart. It stores no message after a failed one. */
export class NamedProducer extends Producer {
  /** Save it before the first send, and pass it as `previousEpoch` after a restart. */
  readonly epoch: number;
  /** The sequence of the first send, from 1. All lower sequences are stored. */
  readonly initialSequence: number;

  constructor(
    private readonly namedSession: EpochSession,
    settings: ProducerSettings,
  ) {
    super(namedSession, settings);
    this.epoch = namedSession.epoch;
    this.initialSequence = namedSession.nextSequence;
  }

  /** Every send keeps its sequence. */
  protected override splitSends(sends: PendingSend[]): PendingSend[][] {
    return bisectList(sends);
  }

  protected override async confirmFailure(
    error: TillerError,
    options: RetryOptions,
  ): Promise<TillerError> {
    const failure = await this.namedSession.resolveFailedSend(error, options, { isNamed: true });
    if (failure && failure.code !== "OUTCOME_UNKNOWN") {
      return failure;
    }
    const reason = failure
      ? "its close failed"
      : "its sequence is stored, perhaps by a later epoch";
    return new UnconfirmedRefusalError(getRefusal(error), `the send failed and ${reason}`);
  }

  protected override onSendFailed(error: unknown, wasEnqueued: boolean): void {
    const remedy = `open the producer again with previousEpoch ${this.epoch}`;
    const cause = error instanceof TillerError ? getRefusal(error) : null;
    const refusal =
      cause?.code === "FENCED_EPOCH"
        ? cause
        : new TillerError("SESSION_EXPIRED", `${remedy}; it stopped at ${formatError(error)}`);
    this.refusal ??= refusal;
    if (wasEnqueued) {
      // The rest of the batch was in the same requests.
      const unknown = new TillerError("OUTCOME_UNKNOWN", refusal.detail);
      this.abortSends(hasCode(error, "OUTCOME_UNKNOWN") ? unknown : refusal, refusal);
    }
  }
}

function bisectList<T>(list: T[]): T[][] {
  return [list.slice(0, list.length >> 1), list.slice(list.length >> 1)];
}

function haveCommonKey(first: PendingSend[], second: PendingSend[]): boolean {
  const firstKeys = new Set(first.map((send) => send.key));
  return second.some((send) => send.key !== null && firstKeys.has(send.key));
}

/** Returns the other sends. Sends that alternate with these would else take a request each. */
function failRefusedSends(sends: PendingSend[], refusals: Refusals): PendingSend[] {
  for (const send of sends) {
    const refusal = refusals.get(send.queue);
    if (refusal) {
      send.reject(refusal);
    }
  }
  return sends.filter((send) => !refusals.has(send.queue));
}

function hasCapacity({ sends, byteCount }: Batch, send: PendingSend): boolean {
  return (
    sends.length < MAX_BATCH_COUNT &&
    byteCount < MAX_BATCH_BYTES &&
    send.deadline <= sends[0]!.deadline + MAX_DEADLINE_SPREAD_MS
  );
}

function mayHaveValidSends(sends: PendingSend[], error: TillerError): boolean {
  return isQueueRefusal(error)
    ? sends.some((send) => send.queue !== sends[0]!.queue)
    : isContentRefusal(error) && sends.length > 1;
}
