import {
  checkRange,
  hasCode,
  NotSentError,
  type TillerError,
  toTillerError,
  UnconfirmedRefusalError,
} from "./errors.js";
import { checkText, type SendOptions } from "./messages.js";
import type { Transport } from "./transport.js";

const RETRY_AGE_HEADER = "tiller-retry-age-ms";

export interface IdempotentSendOptions extends SendOptions {
  /** 1 to 256 bytes of UTF-8. */
  idempotencyKey: string;
  /**
   * A time that is equal in all repeats, in milliseconds since 1970. The default is now. With it, a
   * repeat after the queue's window gets IDEMPOTENCY_KEY_EXPIRED instead of storing a second copy.
   */
  createdAtMs?: number;
}

/** Confirms that the message of an idempotent send is saved. */
export interface IdempotentReceipt {
  /** The ID that its deliveries have. */
  readonly messageId: string;
  /** An earlier attempt or call had stored the message. It is still stored only once. */
  readonly duplicate: boolean;
}

/** Adds the fields of an idempotent send to the JSON object `message`. */
export function addIdempotency(message: string, key: string, createdAtMs = Date.now()): string {
  if (typeof key !== "string") {
    throw new TypeError(`idempotencyKey has the type ${typeof key} but must be a string`);
  }
  checkText("idempotencyKey", key);
  const time = checkRange("createdAtMs", createdAtMs, 1, Number.MAX_SAFE_INTEGER);
  return `{"idempotency_key":${JSON.stringify(key)},"created_at_ms":${time},${message.slice(1)}`;
}

/**
 * Returns a function that makes one attempt of a send. It dates the first unanswered attempt, which
 * a queue that was deleted since may have stored.
 */
export function createIdempotentAttempt(transport: Transport, path: string, body: string) {
  let unansweredStartTime: number | undefined;
  return async (timeoutMs: number): Promise<{ message_id: string; duplicate: boolean }> => {
    const startTime = performance.now();
    const headers: Record<string, string> = {};
    if (unansweredStartTime !== undefined) {
      headers[RETRY_AGE_HEADER] = String(Math.ceil(startTime - unansweredStartTime));
    }
    try {
      return await transport.postWithHeaders(path, body, timeoutMs, headers);
    } catch (error) {
      if (toTillerError(error).code === "OUTCOME_UNKNOWN") {
        unansweredStartTime ??= startTime;
      }
      throw error;
    }
  };
}

/** Returns the error that is true of all copies of a send, which has no session to fence. */
export function getIdempotentOutcome(error: TillerError): TillerError {
  // Every copy gets these: they follow from its content, its token or a stored message.
  const isFinal = hasCode(
    error,
    "CONFLICT",
    "IDEMPOTENCY_KEY_EXPIRED",
    "INVALID_REQUEST",
    "PERMISSION_DENIED",
  );
  return isFinal || error instanceof NotSentError || error.code === "OUTCOME_UNKNOWN"
    ? error
    : new UnconfirmedRefusalError(
        error,
        "a proxy's copy may be stored, and repeating the send is safe",
      );
}
