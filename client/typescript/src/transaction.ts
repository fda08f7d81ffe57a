import { TillerError } from "./errors.js";
import {
  checkContent,
  type Content,
  encodeMessage,
  encodeTimer,
  type Message,
  roundDelay,
  type SendOptions,
  type Destination,
} from "./messages.js";
import { addTraceContext, type TraceHeaders } from "./tracing.js";

const MAX_ERROR_LENGTH = 1024;

/** Returning or resolving commits the transaction. Throwing or rejecting nacks the message. */
export type Handler = (message: Message, transaction: Transaction) => unknown;

export interface Nack {
  delay_ms?: number;
  error?: string;
  action?: "defer" | "dead_letter" | "park";
}

export function createNack(reason: string, action?: Nack["action"]): Nack {
  // Encoding replaces unpaired surrogates, which a broker would refuse.
  return { action, error: Buffer.from(reason.slice(0, MAX_ERROR_LENGTH)).toString() };
}

/** What the handler of `message` has staged. */
export interface Effects {
  readonly message: Message;
  readonly outputs: string[];
  state: Buffer | null;
  stateChanged: boolean;
  /** By name: the encoded timer, or null if it is cancelled. */
  timers?: Map<string, string | null>;
  nack: Nack | null;
  finished: boolean;
}

export function createEffects(message: Message, state: Buffer | null): Effects {
  return { message, outputs: [], state, stateChanged: false, nack: null, finished: false };
}

/** Collects a handler's effects, which are committed with the ack when the handler returns. */
export class Transaction {
  constructor(
    private readonly effects: Effects,
    private readonly traceContext?: () => TraceHeaders,
  ) {}

  /** A copy of the key's state with this transaction's change, or null if it is unset. */
  get state(): Buffer | null {
    return this.effects.state && Buffer.from(this.effects.state);
  }

  /** Replaces the key's state. */
  setState(state: Content): void {
    const effects = this.getOpenEffects();
    checkContent("state", state);
    if (effects.message.key === null) {
      throw new TillerError("INVALID_REQUEST", "a message without a key has no state");
    }
    effects.state = Buffer.from(state);
    effects.stateChanged = true;
  }

  /** Deletes the key's state. */
  deleteState(): void {
    const effects = this.getOpenEffects();
    effects.state = null;
    effects.stateChanged = effects.message.key !== null;
  }

  /** Adds an output, which is stored if and only if the commit succeeds. */
  send(queue: Destination, key: string | null, body: Content, options?: SendOptions): void {
    if (this.traceContext) {
      options = addTraceContext(options, this.traceContext(), this.effects.message.headers);
    }
    this.getOpenEffects().outputs.push(encodeMessage(queue, key, body, options));
  }

  /** Sets or replaces a timer, which becomes a message of the key after `delayMs`. */
  setTimer(name: string, delayMs: number, body: Content = ""): void {
    this.getTimers().set(name, encodeTimer(name, delayMs, body));
  }

  /** Cancels a timer of the key, if it has one. It is not delivered even if it is already due. */
  cancelTimer(name: string): void {
    this.getTimers().set(name, null);
  }

  /** Discards the effects, counts a failed attempt, and retries after `delayMs`. */
  nack(delayMs: number): void {
    this.getOpenEffects().nack = { delay_ms: roundDelay(delayMs) };
  }

  /** Does what `nack` does, without counting an attempt. */
  defer(delayMs: number): void {
    this.getOpenEffects().nack = { action: "defer", delay_ms: roundDelay(delayMs) };
  }

  /** Discards the effects and moves the message to the dead-letter queue, or else parks it. */
  deadLetter(reason: string): void {
    this.getOpenEffects().nack = createNack(reason, "dead_letter");
  }

  /** Discards the effects and stops the key until an operator retries or discards its head. */
  park(reason: string): void {
    this.getOpenEffects().nack = createNack(reason, "park");
  }

  private getTimers(): Map<string, string | null> {
    const effects = this.getOpenEffects();
    if (effects.message.key === null) {
      throw new TillerError("INVALID_REQUEST", "a message without a key has no timers");
    }
    return (effects.timers ??= new Map());
  }

  private getOpenEffects(): Effects {
    if (this.effects.finished) {
      throw new Error("the transaction cannot change after its handler has returned");
    }
    return this.effects;
  }
}
