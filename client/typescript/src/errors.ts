import { inspect } from "node:util";

export const ERROR_CODES = [
  "CONFLICT",
  "FENCED_EPOCH",
  "IDEMPOTENCY_KEY_EXPIRED",
  "INVALID_REQUEST",
  "LEASE_EXPIRED",
  "NOT_FOUND",
  "OUTCOME_UNKNOWN",
  "OVERLOADED",
  "PERMISSION_DENIED",
  "QUEUE_NOT_FOUND",
  "QUOTA_EXCEEDED",
  "SEQUENCE_GAP",
  "SESSION_EXPIRED",
  "TOO_LARGE",
  "UNAUTHENTICATED",
  "UNAVAILABLE",
  "UNSUPPORTED_VERSION",
] as const;

export type ErrorCode = (typeof ERROR_CODES)[number];

/** A failed operation. It had no effect unless `code` is "OUTCOME_UNKNOWN". */
export class TillerError extends Error {
  override readonly name = "TillerError";

  constructor(
    readonly code: ErrorCode,
    readonly detail: string,
  ) {
    super(`${code}: ${detail}`);
  }
}

/** The request did not reach the cluster, so no copy of it can take effect. */
export class NotSentError extends TillerError {}

/** The refusal of a write that must be repeated with `ticket`. */
export class StaleTicketError extends TillerError {
  constructor(
    detail: string,
    readonly ticket: string,
  ) {
    super("CONFLICT", detail);
  }
}

/** The anonymous session is gone, and stored nothing in the last `minIdleMs`. */
export class IdleSessionError extends TillerError {
  constructor(
    detail: string,
    readonly minIdleMs: number,
  ) {
    super("SESSION_EXPIRED", detail);
  }
}

/** An unknown outcome whose last response was `refusal`. */
export class UnconfirmedRefusalError extends TillerError {
  constructor(
    readonly refusal: TillerError,
    reason: string,
  ) {
    super("OUTCOME_UNKNOWN", `${reason}; the last error was ${refusal.message}`);
  }
}

/** Returns the last response's own error, which says whether a retry or a split can succeed. */
export function getRefusal(error: TillerError): TillerError {
  return error instanceof UnconfirmedRefusalError ? error.refusal : error;
}

/** Formatting runs the application's code, and so can throw. */
export function formatError(error: unknown): string {
  try {
    return error instanceof Error ? String(error) : inspect(error);
  } catch {
    return "an error that cannot be formatted";
  }
}

export function hasCode(error: unknown, ...codes: ErrorCode[]): boolean {
  return error instanceof TillerError && codes.includes(error.code);
}

export function isRetriable(error: TillerError): boolean {
  return hasCode(getRefusal(error), "OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE");
}

export function isQueueRefusal(error: TillerError): boolean {
  return hasCode(getRefusal(error), "PERMISSION_DENIED", "QUEUE_NOT_FOUND", "QUOTA_EXCEEDED");
}

/** Returns whether one message can have caused this refusal of a whole batch. */
export function isContentRefusal(error: TillerError): boolean {
  return (
    isQueueRefusal(error) ||
    hasCode(getRefusal(error), "INVALID_REQUEST", "TOO_LARGE", "UNSUPPORTED_VERSION")
  );
}

/** Returns the error of `operation`, or null if it succeeds. */
export function getFailure(operation: Promise<unknown>): Promise<TillerError | null> {
  return operation.then(() => null, toTillerError);
}

/** An unexpected error leaves the outcome unknown. */
export function toTillerError(error: unknown): TillerError {
  return error instanceof TillerError
    ? error
    : new TillerError("OUTCOME_UNKNOWN", formatError(error));
}

/** JavaScript has no compiler to report a misspelled option, which would have no effect. */
export function checkOptionNames<T extends object>(options: T, names: (keyof T & string)[]): void {
  const unknownName = Object.keys(options).find((name) => !(names as string[]).includes(name));
  if (unknownName !== undefined) {
    throw new TypeError(`the option "${unknownName}" is unknown; expected ${names.join(", ")}`);
  }
}

export function checkRange(name: string, value: number, minimum: number, maximum: number): number {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new RangeError(
      `${name} is ${value} but must be an integer from ${minimum} to ${maximum}`,
    );
  }
  return value;
}
