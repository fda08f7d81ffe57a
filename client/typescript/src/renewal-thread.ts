// The entry file of the BackupRenewer's thread.

import { parentPort, workerData } from "node:worker_threads";
import type { LeaseUpdate, ThreadCommand, ThreadReply } from "./backup-renewer.js";
import { NotSentError, toTillerError } from "./errors.js";
import { type Delivery, groupByRun } from "./messages.js";
import { type Lease, LeaseRenewer, RENEWALS_PER_LEASE } from "./renewer.js";
import { type DelegatedRequest, Transport, type TransportArguments } from "./transport.js";

/** A response that the main thread has not read by then is parsed here too. */
const MAX_UNREAD_MS = 30;
/** A connection that fails sooner may lack a setting of the main thread, which then tries itself. */
const MAX_FALLBACK_DELAY_MS = 1000;

interface UnreadResponse {
  arrivalTime: number;
  timer: NodeJS.Timeout;
  leases: Lease[];
}

const transport = new Transport(...(workerData as TransportArguments));
const renewer = new LeaseRenewer(transport, new AbortController().signal, null);
const leasesByHandle = new Map<string, Lease>();
const unreadResponses = new Map<number, UnreadResponse>();

parentPort!.on("message", (command: ThreadCommand) => {
  if ("request" in command) {
    void sendRequest(command.id, command.request).then((reply) => parentPort!.postMessage(reply));
  } else {
    command.updates.forEach(applyUpdate);
    command.readIds.forEach(onResponseRead);
  }
});

function applyUpdate([handle, durationMs, delayMs]: LeaseUpdate): void {
  const previousLease = leasesByHandle.get(handle);
  if (previousLease) {
    renewer.removeLease(previousLease);
    leasesByHandle.delete(handle);
  }
  if (delayMs !== null) {
    leasesByHandle.set(handle, renewer.adoptLease(handle, durationMs, delayMs));
  }
}

async function sendRequest(id: number, request: DelegatedRequest): Promise<ThreadReply> {
  const startTime = performance.now();
  try {
    const response = await transport.sendDelegatedRequest(request);
    const leases: Lease[] = [];
    const timer = setTimeout(() => leases.push(...adoptLeases(response.text)), MAX_UNREAD_MS);
    unreadResponses.set(id, { arrivalTime: performance.now(), timer, leases });
    return { id, response };
  } catch (cause) {
    const wasSent = !(cause instanceof NotSentError);
    if (!wasSent && performance.now() - startTime < MAX_FALLBACK_DELAY_MS) {
      return { id, response: null };
    }
    return { id, wasSent, detail: toTillerError(cause).detail };
  }
}

/** An isolated lease is left out, since a renewal would make its attempt count. */
function adoptLeases(text: string): Lease[] {
  try {
    const { deliveries = [] } = JSON.parse(text) as { deliveries?: Delivery[] };
    return groupByRun(deliveries)
      .map((run) => run[0]!)
      .filter((first) => !first.isolated)
      .map(({ lease, lease_ms: durationMs }) =>
        renewer.adoptLease(lease, durationMs, durationMs / RENEWALS_PER_LEASE - MAX_UNREAD_MS),
      );
  } catch {
    // The main thread reports a response that is not a broker's.
    return [];
  }
}

function onResponseRead(id: number): void {
  const unread = unreadResponses.get(id);
  if (!unread) {
    return;
  }
  unreadResponses.delete(id);
  clearTimeout(unread.timer);
  for (const lease of unread.leases) {
    const intervalMs = Math.round(lease.durationMs / RENEWALS_PER_LEASE);
    if (performance.now() - unread.arrivalTime < intervalMs / 2) {
      renewer.removeLease(lease);
    } else {
      // The main thread counts from now, so these renewals continue until its first.
      setTimeout(() => renewer.removeLease(lease), intervalMs);
    }
  }
}
