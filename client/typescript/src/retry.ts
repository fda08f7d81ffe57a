import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { hasCode, TillerError, toTillerError } from "./errors.js";

const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

export interface RetryOptions {
  timeoutMs: number;
  signal: AbortSignal;
  /** False if the caller is unaffected by whether an unanswered attempt was applied. */
  hasEffect?: boolean;
}

/**
 * Repeats `attempt` until it has a final answer, the timeout elapses or the signal aborts. An
 * attempt in progress is not interrupted, since that would make its outcome unknown.
 */
export async function retryRequest<T>(
  attempt: () => Promise<T>,
  { timeoutMs, signal, hasEffect = true }: RetryOptions,
): Promise<T> {
  if (signal.aborted) {
    throw new TillerError("UNAVAILABLE", "the request was not sent because its sender is closed");
  }
  const deadline = performance.now() + timeoutMs;
  let outcomeUnknown = false;
  for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
    try {
      return await attempt();
    } catch (error) {
      if (
        !hasCode(error, "OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE") ||
        performance.now() >= deadline ||
        (await waitForAbort(signal, (backoffMs * (1 + Math.random())) / 2))
      ) {
        throw createFinalError(toTillerError(error), outcomeUnknown, hasEffect);
      }
      outcomeUnknown ||= hasCode(error, "OUTCOME_UNKNOWN");
    }
  }
}

/** Returns whether `signal` aborted within `timeoutMs`. */
export function waitForAbort(signal: AbortSignal, timeoutMs: number): Promise<boolean> {
  setMaxListeners(0, signal);
  return sleep(timeoutMs, false, { signal }).catch(() => true);
}

function createFinalError(
  error: TillerError,
  outcomeUnknown: boolean,
  hasEffect: boolean,
): TillerError {
  if (error.code === "OUTCOME_UNKNOWN") {
    return hasEffect ? error : new TillerError("UNAVAILABLE", error.detail);
  }
  // A shard remembers how each lease ended, so LEASE_EXPIRED covers the unanswered attempts too.
  if (hasEffect && outcomeUnknown && error.code !== "LEASE_EXPIRED") {
    const detail = `an attempt got no response, and its retry was refused with ${error.message}`;
    return new TillerError("OUTCOME_UNKNOWN", detail);
  }
  return error;
}
