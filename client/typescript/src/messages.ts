import { isUint8Array } from "node:util/types";
import { checkOptionNames, checkRange, TillerError } from "./errors.js";

const MAX_TTL_MS = 3650 * 86_400_000;

/** A body or state. A string is stored as UTF-8. */
export type Content = string | Uint8Array;

/** The name of a queue, or a topic, of whose messages each matching subscription gets one copy. */
export type Destination = string | { readonly topic: string };

/** Returns the JSON field that names a destination, and its value. */
export function describeDestination(destination: Destination): ["queue" | "topic", string] {
  return typeof destination === "object" && destination !== null
    ? ["topic", destination.topic]
    : ["queue", destination];
}

export interface SendOptions {
  headers?: Readonly<Record<string, string>>;
  /** The message is delivered no earlier than this long after it is stored. */
  delayMs?: number;
  /** The message expires if it waits longer than this for a worker. */
  ttlMs?: number;
}

/** One delivery of a message. */
export interface Message {
  readonly queue: string;
  readonly key: string | null;
  readonly body: Buffer;
  readonly headers: Readonly<Record<string, string>>;
  /** The same in every delivery: an idempotency key for outside systems. */
  readonly messageId: string;
  /** Increases with each delivery of the key, to fence outside writes. */
  readonly fencingToken: number;
  /** The number of this attempt, from 1. */
  readonly attempt: number;
  /** When the message joined its key's order. Brokers before release 0.4.0 do not report it. */
  readonly storedAt?: Date;
  /** The name of the timer that this message is, if it is one. */
  readonly timerName?: string;
}

export interface StateFields {
  state?: string | null;
  state_base64?: string;
}

/** A leased message as the HTTP API returns it. */
export interface Delivery extends StateFields {
  lease: string;
  lease_ms: number;
  isolated?: boolean;
  key: string | null;
  body?: string;
  body_base64?: string;
  headers: Record<string, string>;
  message_id: string;
  fencing_token: number;
  stored_at?: string;
  timer_name?: string;
  attempt: number;
}

export function decodeMessage(queue: string, delivery: Delivery): Message {
  return {
    queue,
    key: delivery.key,
    body: decodeContent(delivery.body, delivery.body_base64) ?? Buffer.alloc(0),
    headers: delivery.headers,
    messageId: delivery.message_id,
    fencingToken: delivery.fencing_token,
    attempt: delivery.attempt,
    storedAt: delivery.stored_at === undefined ? undefined : new Date(delivery.stored_at),
    timerName: delivery.timer_name,
  };
}

export function decodeState(fields: StateFields): Buffer | null {
  return decodeContent(fields.state, fields.state_base64);
}

/** Returns the JSON field `name`, or its Base64 variant, which is shorter than many escapes. */
export function encodeContent(name: string, content: Content): string {
  checkContent(name, content);
  if (typeof content === "string") {
    const text = JSON.stringify(content);
    if (text.length <= (content.length * 4) / 3 + 2) {
      return `"${name}":${text}`;
    }
    content = Buffer.from(content);
  }
  const view = Buffer.from(content.buffer, content.byteOffset, content.byteLength);
  return `"${name}_base64":"${view.toString("base64")}"`;
}

/** Returns the JSON object of a send or an output. */
export function encodeMessage(
  queue: Destination,
  key: string | null,
  body: Content,
  options: SendOptions = {},
): string {
  checkOptionNames(options, ["headers", "delayMs", "ttlMs"]);
  const { headers, delayMs, ttlMs } = options;
  const [kind, name] = describeDestination(queue);
  if (typeof name !== "string" || (typeof key !== "string" && key !== null)) {
    throw new TypeError(`${kind} must be a string, and key must be a string or null`);
  }
  let fields = `"${kind}":${JSON.stringify(name)},"key":${JSON.stringify(key)}`;
  if (headers) {
    checkHeaders(headers);
    fields += `,"headers":${JSON.stringify(headers)}`;
  }
  if (delayMs !== undefined) {
    fields += `,"delay_ms":${roundDelay(delayMs)}`;
  }
  if (ttlMs !== undefined) {
    fields += `,"ttl_ms":${checkRange("ttlMs", Math.ceil(ttlMs), 0, MAX_TTL_MS)}`;
  }
  return `{${fields},${encodeContent("body", body)}}`;
}

/** Returns an element of a commit's `set_timers`. */
export function encodeTimer(name: string, delayMs: number, body: Content): string {
  const fields = `"name":${JSON.stringify(name)},"delay_ms":${roundDelay(delayMs)}`;
  return `{${fields},${encodeContent("body", body)}}`;
}

export function roundDelay(delayMs: number): number {
  return checkRange("delayMs", Math.ceil(delayMs), 0, Number.MAX_SAFE_INTEGER);
}

export function checkContent(name: string, content: unknown): void {
  if (typeof content !== "string" && !isUint8Array(content)) {
    throw new TypeError(
      `${name} has the type ${typeof content} but must be a string or Uint8Array`,
    );
  }
  if (typeof content === "string") {
    checkText(name, content);
  }
}

/** Encoding would replace an unpaired surrogate by U+FFFD. */
export function checkText(name: string, text: string): void {
  if (!text.isWellFormed()) {
    const detail = `${name} has an unpaired surrogate, which is not Unicode text`;
    throw new TillerError("INVALID_REQUEST", detail);
  }
}

/** JSON would omit the entries of a Map, and each header that is a function or a symbol. */
export function checkHeaders(headers: object): void {
  const type = Object.prototype.toString.call(headers);
  if (type !== "[object Object]" || Symbol.iterator in headers) {
    throw new TypeError(`headers is ${type} but must be a plain object; use Object.fromEntries`);
  }
  for (const [name, value] of Object.entries(headers)) {
    if (value !== undefined && typeof value !== "string" && !Number.isSafeInteger(value)) {
      throw new TypeError(`header "${name}" has the type ${typeof value} but must be a string`);
    }
  }
}

function decodeContent(text: string | null | undefined, base64: string | undefined): Buffer | null {
  if (typeof text === "string") {
    return Buffer.from(text);
  }
  return base64 === undefined ? null : Buffer.from(base64, "base64");
}

/** Splits a receive's deliveries into the runs that share a lease. */
export function groupByRun(deliveries: Delivery[]): Delivery[][] {
  const runs: Delivery[][] = [];
  deliveries.forEach((delivery, index) => {
    if (delivery.key === null || delivery.key !== deliveries[index - 1]?.key) {
      runs.push([]);
    }
    runs.at(-1)!.push(delivery);
  });
  return runs;
}
