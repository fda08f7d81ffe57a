import { getFailure } from "./errors.js";
import { ATTEMPT_TIMEOUT_MS, formatPath, type Transport } from "./transport.js";

const RENEWALS_PER_LEASE = 3;
const MAX_RENEWALS_IN_FLIGHT = 32;
const RETRY_DELAY_MS = 100;
const MIN_TIMEOUT_MS = 500;

export interface Lease {
  readonly handle: string;
  readonly durationMs: number;
  ended: boolean;
}

/** Renews each lease after a third of its duration, until `signal` aborts. */
export class LeaseRenewer {
  private readonly timers = new Map<Lease, NodeJS.Timeout>();
  private readonly dueLeases = new Set<Lease>();
  private inFlightCount = 0;

  constructor(
    private readonly transport: Transport,
    private readonly signal: AbortSignal,
  ) {}

  addLease(handle: string, durationMs: number): Lease {
    const lease = { handle, durationMs, ended: false };
    this.scheduleRenewal(lease, durationMs / RENEWALS_PER_LEASE);
    return lease;
  }

  removeLease(lease: Lease): void {
    clearTimeout(this.timers.get(lease));
    this.timers.delete(lease);
    this.dueLeases.delete(lease);
  }

  private scheduleRenewal(lease: Lease, delayMs: number): void {
    const markDue = () => {
      this.dueLeases.add(lease);
      this.startRenewals();
    };
    this.timers.set(lease, setTimeout(markDue, delayMs).unref());
  }

  private startRenewals(): void {
    for (const lease of this.dueLeases) {
      if (this.signal.aborted || this.inFlightCount === MAX_RENEWALS_IN_FLIGHT) {
        return;
      }
      this.dueLeases.delete(lease);
      void this.renewLease(lease);
    }
  }

  private async renewLease(lease: Lease): Promise<void> {
    const intervalMs = lease.durationMs / RENEWALS_PER_LEASE;
    const renewalTime = performance.now() + intervalMs;
    // The timeout leaves time to try another broker before the lease expires.
    const timeoutMs = Math.min(Math.max(intervalMs, MIN_TIMEOUT_MS), ATTEMPT_TIMEOUT_MS);
    const path = formatPath("leases", lease.handle, "renew");
    const body = `{"lease_ms":${lease.durationMs}}`;
    this.inFlightCount++;
    const error = await getFailure(this.transport.sendRequest("POST", path, body, timeoutMs));
    this.inFlightCount--;
    lease.ended = error?.code === "LEASE_EXPIRED";
    if (!lease.ended && this.timers.has(lease)) {
      const delayMs = error ? RETRY_DELAY_MS : Math.max(0, renewalTime - performance.now());
      this.scheduleRenewal(lease, delayMs);
    }
    this.startRenewals();
  }
}
