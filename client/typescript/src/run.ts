import { isGeneratorObject } from "node:util/types";
import type { BackupRenewer } from "./backup-renewer.js";
import type { CommitBatcher } from "./commits.js";
import {
  formatError,
  getFailure,
  getRefusal,
  hasCode,
  isContentRefusal,
  isRetriable,
  NotSentError,
  TillerError,
  UnconfirmedRefusalError,
} from "./errors.js";
import type { Reporter } from "./listeners.js";
import { decodeMessage, decodeState, type Delivery, encodeContent } from "./messages.js";
import type { Lease, LeaseRenewer } from "./renewer.js";
import { retryRequest } from "./retry.js";
import { acquireTimeSlice } from "./time-slice.js";
import type { TraceHeaders } from "./tracing.js";
import {
  createEffects,
  createNack,
  type Effects,
  type Handler,
  type Nack,
  Transaction,
} from "./transaction.js";
import { formatPath, type Transport } from "./transport.js";

// A run that reaches one of these targets has a cost of 1.
const TARGET_DURATION_MS = 20;
const TARGET_OUTPUT_BYTES = 512 << 10;
const TARGET_OUTPUT_COUNT = 250;
const MAX_COST = 4;
/** A return that times out this often while renewals succeed is abandoned, so the lease expires. */
const MAX_RENEWED_RELEASE_TIMEOUTS = 2;

/** What all runs of a worker share. */
export interface RunOptions {
  queue: string;
  handler: Handler;
  reporter: Reporter;
  commitTimeoutMs: number;
  traceContext?: () => TraceHeaders;
  transport: Transport;
  renewer: LeaseRenewer;
  backupRenewer: BackupRenewer;
  batcher: CommitBatcher;
  /** Keeps the commits of an unavailable shard, whose batches are slow, apart from new ones. */
  retryBatcher: CommitBatcher;
  aborted: AbortSignal;
}

/** The messages of one key that are leased, handled and committed together. */
export class Run {
  private readonly handled: Effects[] = [];
  private nack: Nack | null = null;
  /** A copy of a failed request may commit the messages below this index. */
  private unknownEnd = 0;
  private startedCommit?: Promise<void>;

  constructor(
    private readonly deliveries: Delivery[],
    readonly lease: Lease,
    private readonly options: RunOptions,
  ) {}

  /** Handles messages until one fails. Returns the mean cost, or null if none succeeded. */
  async callHandlers(stopping: AbortSignal): Promise<number | null> {
    const { queue, handler, reporter, traceContext } = this.options;
    let startTime = performance.now();
    let state = decodeState(this.deliveries[0]!);
    let cost = 0;
    let outputCost = 0;
    for (const delivery of this.deliveries) {
      let mayContinue = cost < MAX_COST;
      while (mayContinue) {
        this.options.backupRenewer.flushUpdates();
        const now = performance.now();
        const sliceEnd = acquireTimeSlice();
        if (sliceEnd) {
          await sliceEnd;
          startTime += performance.now() - now;
        } else if (now >= this.lease.minExpiryTime) {
          mayContinue = await this.confirmLease(stopping);
        } else {
          break;
        }
      }
      if (!mayContinue || stopping.aborted || this.lease.ended) {
        break;
      }
      const effects = createEffects(decodeMessage(queue, delivery), state);
      try {
        const result = handler(effects.message, new Transaction(effects, traceContext));
        if (result !== undefined && isGeneratorObject(await result)) {
          throw new TypeError("the handler returned a generator instead of doing its work");
        }
      } catch (error) {
        effects.nack = createNack(formatError(error));
        reporter.reportError(error, effects.message);
      }
      effects.finished = true;
      if (effects.nack) {
        this.nack = effects.nack;
        break;
      }
      this.handled.push(effects);
      state = effects.state;
      for (const output of effects.outputs) {
        outputCost += Math.max(output.length / TARGET_OUTPUT_BYTES, 1 / TARGET_OUTPUT_COUNT);
      }
      cost = Math.max(outputCost, (performance.now() - startTime) / TARGET_DURATION_MS);
    }
    return this.handled.length > 0 ? cost / this.handled.length : null;
  }

  /**
   * Makes the first attempt of `endLease` with `sender`, if every handler succeeded without outputs.
   * A commit with outputs takes longer than a receive, so it is better left to overlap.
   */
  tryStartCommit(sender: (encoded: string) => Promise<void>): boolean {
    const count = this.handled.length;
    if (count < this.deliveries.length || this.handled.some(({ outputs }) => outputs.length > 0)) {
      return false;
    }
    this.startedCommit = sender(this.encodeCommit(0, count));
    return true;
  }

  /** Commits the handled messages, and nacks a failed one or releases the rest. */
  async endLease(): Promise<void> {
    const count = this.handled.length;
    if (count === 0 || (await this.commitRange(0, count))) {
      await this.returnRemainingMessages(count);
    }
  }

  /** Ends the lease if exactly the messages below `index` are committed. */
  private async returnRemainingMessages(index: number): Promise<void> {
    if (this.nack && index === this.handled.length) {
      await this.returnDespiteOutage(index, "nack", this.nack);
    } else if (index < this.deliveries.length) {
      await this.returnDespiteOutage(index, "release", {});
    }
  }

  /**
   * Retries beyond the timeout, since a lease outlasts an outage. Its expiry would count an attempt,
   * and lose a nack's action and delay.
   */
  private async returnDespiteOutage(
    index: number,
    action: string,
    body: Nack,
  ): Promise<TillerError | null> {
    let renewedTimeoutCount = 0;
    for (;;) {
      const expiryTime = this.lease.minExpiryTime;
      const error = await this.returnMessage(index, action, body);
      if (!error || !isRetriable(error) || this.lease.ended || this.options.aborted.aborted) {
        return error;
      }
      const wasRenewed = this.lease.minExpiryTime !== expiryTime;
      if (wasRenewed && ++renewedTimeoutCount >= MAX_RENEWED_RELEASE_TIMEOUTS) {
        return error;
      }
    }
  }

  /** Returns whether a renewal has shown that the lease is live. */
  private async confirmLease(stopping: AbortSignal): Promise<boolean> {
    const error = await getFailure(this.options.renewer.confirmLease(this.lease, stopping));
    if (error && !this.lease.ended && !stopping.aborted) {
      this.options.reporter.reportError(error, null);
    }
    return !error;
  }

  /** Returns whether all were committed. Bisects a refused range to nack only the cause. */
  private async commitRange(start: number, end: number): Promise<boolean> {
    const { reporter } = this.options;
    let error = await this.sendCommit(start, end);
    if (error && isContentRefusal(error) && end - start > 1) {
      const middle = (start + end) >> 1;
      return (await this.commitRange(start, middle)) && this.commitRange(middle, end);
    }
    // These failures are reported before the release, which may wait for the same outage.
    const isOutage = hasCode(error, "OUTCOME_UNKNOWN", "UNAVAILABLE");
    if (error && !isOutage && error.code !== "LEASE_EXPIRED") {
      error = await this.resolveRefusal(start, end, error);
    }
    if (error && error.code !== "OUTCOME_UNKNOWN" && start < this.unknownEnd) {
      error = new UnconfirmedRefusalError(
        error,
        "another copy of the request may have committed it",
      );
    }
    this.handled.slice(start, end).forEach(({ message }) => reporter.reportCommit(message, error));
    if (error) {
      reporter.reportError(error, this.handled[start]!.message);
      const skipped = new TillerError("LEASE_EXPIRED", "the commit of an earlier message failed");
      this.handled
        .slice(end)
        .forEach(({ message }, offset) =>
          reporter.reportCommit(message, end + offset < this.unknownEnd ? error : skipped),
        );
      const needsRelease = isOutage || (isRetriable(error) && start < this.unknownEnd);
      // If the commit took effect, the messages after it are still leased.
      if (
        needsRelease &&
        hasCode(await this.returnDespiteOutage(start, "release", {}), "LEASE_EXPIRED")
      ) {
        await this.returnRemainingMessages(end);
      }
    }
    return !error;
  }

  /** Returns the last response's own error, or null if the range is committed. */
  private async sendCommit(start: number, end: number): Promise<TillerError | null> {
    const { commitTimeoutMs, batcher, retryBatcher, aborted } = this.options;
    let attemptCount = 0;
    const attempt = () => {
      const { startedCommit } = this;
      this.startedCommit = undefined;
      const sender = attemptCount++ === 0 ? batcher : retryBatcher;
      return startedCommit ?? sender.sendCommit(this.encodeCommit(start, end));
    };
    const deadline = performance.now() + commitTimeoutMs;
    // A proxy may send these briefly, as during a reload, which must not cost a delivery attempt.
    const isRetriableFromProxy = (refusal: TillerError) =>
      hasCode(refusal, "UNAUTHENTICATED") ||
      (end - start === 1 && hasCode(refusal, "INVALID_REQUEST", "PERMISSION_DENIED"));
    const error = await getFailure(
      retryRequest(attempt, { deadline, signal: aborted, isRetriableFromProxy }),
    );
    if (error?.code === "LEASE_EXPIRED") {
      this.unknownEnd = 0;
    } else if (error && !(error instanceof NotSentError)) {
      this.unknownEnd = Math.max(this.unknownEnd, end);
    }
    return error && getRefusal(error);
  }

  /** Ends the lease, so that no copy of the commit can succeed. Returns null if one has. */
  private async resolveRefusal(
    start: number,
    end: number,
    refusal: TillerError,
  ): Promise<TillerError | null> {
    const error = isRetriable(refusal)
      ? await this.returnMessage(start, "release", {})
      : await this.returnMessage(start, "nack", createNack(formatError(refusal)));
    if (!error) {
      this.unknownEnd = 0;
    } else if (error.code === "LEASE_EXPIRED" && !(await this.sendCommit(start, end))) {
      return null;
    }
    return refusal;
  }

  private encodeCommit(start: number, end: number): string {
    const handled = this.handled.slice(start, end);
    const lease = JSON.stringify(this.deliveries[start]!.lease);
    let fields = `"lease":${lease},"message_count":${handled.length},"chained_state":true`;
    if (handled.some((effects) => effects.stateChanged)) {
      const { state } = handled.at(-1)!;
      fields += state ? `,${encodeContent("state", state)}` : ',"state":null';
    }
    if (handled.some((effects) => effects.timers)) {
      const timers = new Map(handled.flatMap((effects) => [...(effects.timers ?? [])]));
      const cancelledNames = [...timers.keys()].filter((name) => timers.get(name) === null);
      fields += `,"set_timers":[${[...timers.values()].filter((timer) => timer !== null).join()}]`;
      fields += `,"cancel_timers":${JSON.stringify(cancelledNames)}`;
    }
    return `{${fields},"outputs":[${handled.flatMap((effects) => effects.outputs).join()}]}`;
  }

  private async returnMessage(
    index: number,
    action: string,
    body: Nack,
  ): Promise<TillerError | null> {
    const { queue, reporter, transport, commitTimeoutMs, aborted } = this.options;
    const delivery = this.deliveries[index]!;
    const path = formatPath("leases", delivery.lease, action);
    const attempt = () => transport.sendRequest("POST", path, JSON.stringify(body));
    const retry = { deadline: performance.now() + commitTimeoutMs, signal: aborted };
    const error = await getFailure(retryRequest(attempt, retry));
    if (error && error.code !== "LEASE_EXPIRED") {
      reporter.reportError(error, decodeMessage(queue, delivery));
    }
    return error;
  }
}
