// The entry file of the BackupRenewer's thread.

import { parentPort, workerData } from "node:worker_threads";
import type { LeaseUpdate } from "./backup-renewer.js";
import { type Lease, LeaseRenewer } from "./renewer.js";
import { Transport, type TransportArguments } from "./transport.js";

const transport = new Transport(...(workerData as TransportArguments));
const renewer = new LeaseRenewer(transport, new AbortController().signal, null);
const leasesByHandle = new Map<string, Lease>();

parentPort!.on("message", (updates: LeaseUpdate[]) => {
  for (const [handle, durationMs, delayMs] of updates) {
    const previousLease = leasesByHandle.get(handle);
    if (previousLease) {
      renewer.removeLease(previousLease);
      leasesByHandle.delete(handle);
    }
    if (delayMs !== null) {
      leasesByHandle.set(handle, renewer.adoptLease(handle, durationMs, delayMs));
    }
  }
});
