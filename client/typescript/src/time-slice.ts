// Shares the event loop between handlers and the I/O of commits and renewals. The state belongs to
// the module, because all workers of a thread use one loop.

import { setImmediate, setTimeout } from "node:timers/promises";

const MAX_SLICE_MS = 10;
/** A request needs several iterations of the loop, so a pause follows a long slice. */
const PAUSE_FRACTION = 0.05;
const MAX_PAUSE_MS = 200;

let slice: { startTime: number; ended: Promise<void> } | null = null;

/**
 * Returns null if a handler may be called now, with no `await` in between. Otherwise the caller
 * must await the result and call again.
 */
export function acquireTimeSlice(): Promise<void> | null {
  const now = performance.now();
  slice ??= { startTime: now, ended: endSlice(now) };
  return now - slice.startTime < MAX_SLICE_MS ? null : slice.ended;
}

async function endSlice(startTime: number): Promise<void> {
  await setImmediate();
  const pauseMs = Math.min(MAX_PAUSE_MS, (performance.now() - startTime) * PAUSE_FRACTION);
  if (pauseMs >= 1) {
    await setTimeout(pauseMs);
  }
  slice = null;
}
