import type { BackupRenewer } from "./backup-renewer.js";
import { TillerError, toTillerError } from "./errors.js";
import type { Delivery } from "./messages.js";
import { retryRequest } from "./retry.js";
import { ATTEMPT_TIMEOUT_MS, formatPath, REQUEST_TIMEOUT_MS, type Transport } from "./transport.js";

export const RENEWALS_PER_LEASE = 3;
/** The backup renews a lease whose renewal is late by this fraction of its duration. */
const BACKUP_DELAY_FRACTION = 1 / 6;
const MAX_BATCH_COUNT = 1000;
/**
 * A batch with a lease of an unavailable shard lasts until its timeout. Batches start no more often
 * than this, which bounds the requests in flight without making one wait for another.
 */
const ROUNDS_PER_TIMEOUT = 16;
/** A lease has time for only one more timeout after a failure, so a retry goes to several brokers. */
const MAX_RETRY_BROKERS = 5;
const RETRY_DELAY_MS = 100;
const MIN_TIMEOUT_MS = 500;
const RENEWALS_PATH = formatPath("renewals");

export interface Lease {
  readonly handle: string;
  readonly durationMs: number;
  /** Counted from the request, since the process may have been paused before it read the reply. */
  minExpiryTime: number;
  pendingRequestCount: number;
  /** No broker has confirmed the last renewal. */
  isFailing: boolean;
  ended: boolean;
}

type RenewalResult = { remaining_ms: number } | TillerError;

/** Renews each lease after a third of its duration, until `signal` aborts. */
export class LeaseRenewer {
  private readonly timers = new Map<Lease, NodeJS.Timeout | undefined>();
  private readonly dueLeases = new Set<Lease>();
  private isRoundScheduled = false;
  private minRoundTime = -Infinity;

  constructor(
    private readonly transport: Transport,
    private readonly signal: AbortSignal,
    private readonly backup: BackupRenewer | null,
  ) {
    signal.addEventListener("abort", () => {
      [...this.timers.keys()].forEach((lease) => this.removeLease(lease));
    });
  }

  /** An isolated lease is first renewed by `confirmLease`, which makes its attempt count. */
  addLease(delivery: Delivery, requestTime: number): Lease {
    const durationMs = delivery.lease_ms;
    const lease = this.createLease(delivery.lease, durationMs);
    if (!delivery.isolated) {
      lease.minExpiryTime = requestTime + durationMs;
      this.scheduleRenewal(lease, performance.now() + durationMs / RENEWALS_PER_LEASE);
    }
    return lease;
  }

  /** Renews another thread's lease, for the first time after `delayMs`. */
  adoptLease(handle: string, durationMs: number, delayMs: number): Lease {
    const lease = this.createLease(handle, durationMs);
    this.scheduleRenewal(lease, performance.now() + delayMs);
    return lease;
  }

  /** Renews a lease that may have expired. Rejects with a TillerError unless it is then live. */
  confirmLease(lease: Lease, signal: AbortSignal): Promise<void> {
    const attemptRenewal = async (maxTimeoutMs: number) => {
      const timeoutMs = Math.min(maxTimeoutMs, Math.max(lease.durationMs, MIN_TIMEOUT_MS));
      const [result] = await this.renewLeases([lease], timeoutMs, 0);
      if (result instanceof TillerError) {
        throw result;
      }
      if (performance.now() >= lease.minExpiryTime) {
        throw new TillerError("UNAVAILABLE", "a renewal took longer than its lease");
      }
    };
    const deadline = performance.now() + REQUEST_TIMEOUT_MS;
    return retryRequest(attemptRenewal, { deadline, signal, hasEffect: false });
  }

  removeLease(lease: Lease): void {
    clearTimeout(this.timers.get(lease));
    this.timers.delete(lease);
    this.dueLeases.delete(lease);
    this.backup?.addUpdate([lease.handle, lease.durationMs, null]);
  }

  private createLease(handle: string, durationMs: number): Lease {
    const lease = {
      handle,
      durationMs,
      minExpiryTime: -Infinity,
      pendingRequestCount: 0,
      isFailing: false,
      ended: false,
    };
    if (!this.signal.aborted) {
      this.timers.set(lease, undefined);
    }
    return lease;
  }

  private scheduleRenewal(lease: Lease, renewalTime: number): void {
    if (this.timers.has(lease)) {
      clearTimeout(this.timers.get(lease));
      this.timers.set(
        lease,
        startTimer(renewalTime, () => this.markDue(lease)),
      );
      const delayMs = renewalTime - performance.now() + lease.durationMs * BACKUP_DELAY_FRACTION;
      this.backup?.addUpdate([lease.handle, lease.durationMs, delayMs]);
    }
  }

  private markDue(lease: Lease): void {
    this.dueLeases.add(lease);
    if (!this.isRoundScheduled) {
      this.isRoundScheduled = true;
      startTimer(this.minRoundTime, () => this.startRound());
    }
  }

  private startRound(): void {
    const leases = [...this.dueLeases];
    this.dueLeases.clear();
    this.isRoundScheduled = false;
    if (leases.length > 0 && !this.signal.aborted) {
      this.minRoundTime = performance.now() + getRequestTimeoutMs(leases[0]!) / ROUNDS_PER_TIMEOUT;
      while (leases.length > 0) {
        this.startBatch(leases.splice(0, MAX_BATCH_COUNT));
      }
    }
  }

  private startBatch(leases: Lease[]): void {
    const isRetry = leases.some((lease) => lease.isFailing);
    const brokerCount = isRetry ? Math.min(this.transport.brokerCount, MAX_RETRY_BROKERS) : 1;
    const timeoutMs = Math.min(...leases.map(getRequestTimeoutMs));
    for (let offset = 0; offset < brokerCount; offset++) {
      void this.renewLeases(leases, timeoutMs, offset);
    }
  }

  /** Makes one request. A lease's first success or last failure schedules its next renewal. */
  private async renewLeases(
    leases: Lease[],
    timeoutMs: number,
    brokerOffset: number,
  ): Promise<RenewalResult[]> {
    for (const lease of leases) {
      lease.pendingRequestCount++;
      lease.isFailing = true;
    }
    const renewals = leases.map((lease) => ({ lease: lease.handle, lease_ms: lease.durationMs }));
    const body = JSON.stringify({ renewals });
    const requestTime = performance.now();
    const results = await this.transport
      .sendBatch<RenewalResult>(RENEWALS_PATH, body, leases.length, timeoutMs, brokerOffset)
      .then((reply) => reply.results)
      .catch((error) => leases.map(() => toTillerError(error)));
    leases.forEach((lease, index) => {
      const result = results[index]!;
      lease.pendingRequestCount--;
      if (!(result instanceof TillerError)) {
        lease.isFailing = false;
        lease.minExpiryTime = requestTime + result.remaining_ms;
        this.scheduleRenewal(lease, requestTime + lease.durationMs / RENEWALS_PER_LEASE);
      } else if (result.code === "LEASE_EXPIRED") {
        lease.ended = true;
        lease.isFailing = false;
      } else if (lease.isFailing && lease.pendingRequestCount === 0) {
        this.scheduleRenewal(lease, performance.now() + RETRY_DELAY_MS);
      }
    });
    return results;
  }
}

/** Returns a timeout that leaves time to try another broker before the lease expires. */
function getRequestTimeoutMs(lease: Lease): number {
  const intervalMs = lease.durationMs / RENEWALS_PER_LEASE;
  return Math.min(Math.max(intervalMs, MIN_TIMEOUT_MS), ATTEMPT_TIMEOUT_MS);
}

/** Node.js keeps one timer list for each delay, so the delay is rounded. */
function startTimer(time: number, callback: () => void): NodeJS.Timeout {
  return setTimeout(callback, Math.max(0, Math.round(time - performance.now()))).unref();
}
