import { TillerError } from "./errors.js";
import {
  checkText,
  type Content,
  type SendOptions,
  describeDestination,
  type Destination,
} from "./messages.js";

const QUEUE_NAME_FORMAT = /^[A-Za-z0-9_][A-Za-z0-9_.:-]{0,199}$/;
const MAX_BODY_BYTES = 1 << 20;
const MAX_KEY_BYTES = 1024;
const MAX_HEADER_COUNT = 64;
const MAX_HEADER_BYTES = 16 << 10;
const MAX_DELAY_MS = 366 * 86_400_000;

/** Checks the brokers' limits. A broker refuses a whole batch for one message that exceeds them. */
export function checkLimits(
  queue: Destination,
  key: string | null,
  body: Content,
  { headers, delayMs = 0 }: SendOptions = {},
): void {
  const [kind, name] = describeDestination(queue);
  if (!QUEUE_NAME_FORMAT.test(name)) {
    const excerpt = JSON.stringify(name.slice(0, 200));
    throw new TillerError(
      "INVALID_REQUEST",
      `${kind} is ${excerpt} but must match ${QUEUE_NAME_FORMAT}`,
    );
  }
  if (key === "") {
    throw new TillerError("INVALID_REQUEST", "key must not be empty; use null for no key");
  }
  if (delayMs > MAX_DELAY_MS) {
    throw new TillerError(
      "INVALID_REQUEST",
      `delayMs is ${delayMs} but the limit is ${MAX_DELAY_MS}`,
    );
  }
  checkSize("body size in bytes", Buffer.byteLength(body), MAX_BODY_BYTES);
  checkText("key", key ?? "");
  checkSize("key size in bytes", Buffer.byteLength(key ?? ""), MAX_KEY_BYTES);
  if (headers) {
    const entries = Object.entries(headers);
    checkSize("header count", entries.length, MAX_HEADER_COUNT);
    const text = entries.flat().join("");
    checkText("a header", text);
    checkSize("header size in bytes", Buffer.byteLength(text), MAX_HEADER_BYTES);
  }
}

function checkSize(quantity: string, value: number, limit: number): void {
  if (value > limit) {
    throw new TillerError("TOO_LARGE", `${quantity} is ${value} but the limit is ${limit}`);
  }
}
