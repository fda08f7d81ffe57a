import type { BackupRenewer } from "./backup-renewer.js";
import { Closeable } from "./closeable.js";
import { CommitBatcher } from "./commits.js";
import { Condition, MAX_TIMEOUT_MS } from "./condition.js";
import { checkOptionNames, checkRange } from "./errors.js";
import type { HandlerIsolation } from "./isolation.js";
import { type Listeners, Reporter } from "./listeners.js";
import { type Delivery, groupByRun } from "./messages.js";
import { NextReceive, NO_DELIVERIES, type ReceiveResult } from "./next-receive.js";
import { LeaseRenewer } from "./renewer.js";
import { retryRequest, waitForAbort } from "./retry.js";
import { Run, type RunOptions } from "./run.js";
import type { TraceHeaders } from "./tracing.js";
import type { Handler } from "./transaction.js";
import { formatPath, REQUEST_TIMEOUT_MS, type Transport } from "./transport.js";

/** A close waits for the last receive, since interrupting it could lose the leases in its reply. */
const RECEIVE_WAIT_MS = 1000;
const MAX_RECEIVE_COUNT = 10_000;
const ERROR_DELAY_MS = 1000;
/** Handlers that end within this time share the next receive. */
const LINGER_MS = 5;
const MAX_ISOLATION_PAUSE_MS = 5000;
/** Runs that may await their commits without occupying handler slots. */
const MAX_PENDING_COMMITS = 128;
const COST_SMOOTHING_FACTOR = 0.2;

export interface WorkerOptions extends Listeners {
  /** How many handlers run at once, each for a different key. The default is 1. */
  concurrency?: number;
  /** The lease duration; by default the queue's. Leases are renewed automatically. */
  leaseMs?: number;
  /** How many messages of one key may be leased and committed together. The default is 256. */
  maxRunLength?: number;
}

interface WorkerSettings {
  sendTimeoutMs: number;
  traceContext?: () => TraceHeaders;
  backupRenewer: BackupRenewer;
  isolation: HandlerIsolation;
  onClosed(worker: Worker): void;
}

/** Calls a handler for the messages of one queue until it is closed. */
export class Worker extends Closeable {
  private readonly stopper = new AbortController();
  private readonly aborter = new AbortController();
  private readonly condition = new Condition();
  private readonly receivePath: string;
  private readonly concurrency: number;
  private readonly maxRunLength: number;
  private readonly leaseMs?: number;
  private readonly runOptions: RunOptions;
  private readonly renewer: LeaseRenewer;
  /** Keeps the process alive while no request is in flight. */
  private readonly keepAliveTimer: NodeJS.Timeout;
  private handlingCount = 0;
  private runCount = 0;
  private messageCost = 1;
  private finished = false;

  constructor(
    private readonly transport: Transport,
    queue: string,
    handler: Handler,
    options: WorkerOptions,
    private readonly settings: WorkerSettings,
  ) {
    super();
    checkOptionNames(options, ["concurrency", "leaseMs", "maxRunLength", "onCommit", "onError"]);
    this.receivePath = formatPath("queues", queue, "receive");
    this.concurrency = checkRange("concurrency", options.concurrency ?? 1, 1, MAX_RECEIVE_COUNT);
    this.maxRunLength = checkRange("maxRunLength", options.maxRunLength ?? 256, 1, 1024);
    if (options.leaseMs !== undefined) {
      this.leaseMs = checkRange("leaseMs", options.leaseMs, 100, 12 * 3_600_000);
    }
    this.renewer = new LeaseRenewer(transport, this.aborter.signal, settings.backupRenewer);
    this.runOptions = {
      queue,
      handler,
      reporter: new Reporter(queue, options),
      commitTimeoutMs: settings.sendTimeoutMs,
      traceContext: settings.traceContext,
      transport,
      renewer: this.renewer,
      backupRenewer: settings.backupRenewer,
      batcher: new CommitBatcher(transport),
      retryBatcher: new CommitBatcher(transport),
      aborted: this.aborter.signal,
    };
    this.keepAliveTimer = setInterval(() => {}, MAX_TIMEOUT_MS);
    void this.receiveUntilStopped();
  }

  protected override async finishWork(timeoutMs: number): Promise<void> {
    this.stopper.abort();
    await this.condition.waitUntil(() => this.finished, timeoutMs);
    this.aborter.abort();
    clearInterval(this.keepAliveTimer);
    this.settings.onClosed(this);
  }

  private async receiveUntilStopped(): Promise<void> {
    while (!this.stopper.signal.aborted) {
      let received = await this.receiveDeliveries(this.countFreeSlots());
      while (received.deliveries.length > 0) {
        received = await this.processDeliveries(received);
      }
      await this.condition.waitUntil(() => this.countFreeSlots() > 0);
      await this.condition.waitUntil(() => this.countFreeSlots() === this.concurrency, LINGER_MS);
    }
    await this.condition.waitUntil(() => this.runCount === 0);
    this.finished = true;
    this.condition.notifyAll();
  }

  /** Starts the runs, and returns what a receive in the request of their commit has got. */
  private async processDeliveries(received: ReceiveResult): Promise<ReceiveResult> {
    const runs = this.createRuns(received);
    const first = received.deliveries[0]!;
    const { isolation } = this.settings;
    if (first.isolated) {
      // A crash during this last attempt must be the fault of its own message. Its lease is
      // not renewed during the first pause, so a crash then counts no attempt.
      await isolation.isolateAttempt(Math.min(MAX_ISOLATION_PAUSE_MS, first.lease_ms / 2), () => {
        runs.forEach((run) => void this.executeRun(run));
        return this.condition.waitUntil(() => this.runCount === 0, MAX_ISOLATION_PAUSE_MS);
      });
      return NO_DELIVERIES;
    }
    while (isolation.isIsolating) {
      await isolation.waitForChange();
    }
    // With more handlers, commits already share requests, and overlap the receives.
    const nextReceive =
      this.concurrency === 1 && this.runCount <= 1 ? this.createNextReceive() : undefined;
    runs.forEach((run, index) => void this.executeRun(run, index === 0 ? nextReceive : undefined));
    return nextReceive?.received ?? NO_DELIVERIES;
  }

  private createNextReceive(): NextReceive {
    const { queue, backupRenewer, batcher } = this.runOptions;
    const body = { ...this.createReceiveBody(1), queue };
    return new NextReceive(this.transport, backupRenewer, batcher, body, async (received) => {
      for (const run of this.createRuns(received)) {
        await run.endLease();
        this.renewer.removeLease(run.lease);
      }
    });
  }

  private countFreeSlots(): number {
    return this.concurrency - Math.max(this.handlingCount, this.runCount - MAX_PENDING_COMMITS);
  }

  private createReceiveBody(slotCount: number): object {
    const maxRunLength = Math.min(this.maxRunLength, Math.floor(MAX_RECEIVE_COUNT / slotCount));
    const runLength = Math.max(1, Math.min(maxRunLength, Math.round(1 / this.messageCost)));
    return {
      max_messages: slotCount * runLength,
      max_messages_per_key: runLength,
      wait_ms: RECEIVE_WAIT_MS,
      lease_ms: this.leaseMs,
      confirms_isolation: true,
    };
  }

  private async receiveDeliveries(slotCount: number): Promise<ReceiveResult> {
    const body = JSON.stringify(this.createReceiveBody(slotCount));
    const attempt = async () => {
      const requestTime = performance.now();
      const { deliveries } = await this.transport.postThrough<{ deliveries: Delivery[] }>(
        this.settings.backupRenewer,
        this.receivePath,
        body,
      );
      return { deliveries, requestTime };
    };
    const { signal } = this.stopper;
    try {
      const retry = { deadline: performance.now() + REQUEST_TIMEOUT_MS, signal, hasEffect: false };
      return await retryRequest(attempt, retry);
    } catch (error) {
      if (!signal.aborted) {
        this.runOptions.reporter.reportError(error, null);
      }
      await waitForAbort(signal, ERROR_DELAY_MS);
      return NO_DELIVERIES;
    }
  }

  private createRuns({ deliveries, requestTime }: ReceiveResult): Run[] {
    return groupByRun(deliveries).map((group) => {
      const lease = this.renewer.addLease(group[0]!, requestTime);
      return new Run(group, lease, this.runOptions);
    });
  }

  private async executeRun(run: Run, nextReceive?: NextReceive): Promise<void> {
    this.settings.isolation.addRun();
    this.runCount++;
    this.handlingCount++;
    const reportError = (error: unknown) => {
      this.runOptions.reporter.reportError(error, null);
      return null;
    };
    const cost = await run.callHandlers(this.stopper.signal).catch(reportError);
    if (cost !== null) {
      this.messageCost += COST_SMOOTHING_FACTOR * (cost - this.messageCost);
    }
    this.handlingCount--;
    this.condition.notifyAll();
    if (
      nextReceive &&
      (this.stopper.signal.aborted ||
        !run.tryStartCommit((commit) => nextReceive.sendCommit(commit)))
    ) {
      nextReceive.cancel();
    }
    await run.endLease().catch(reportError);
    this.renewer.removeLease(run.lease);
    this.settings.isolation.removeRun();
    this.runCount--;
    this.condition.notifyAll();
  }
}
