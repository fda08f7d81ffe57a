import { Condition } from "./condition.js";

/**
 * Keeps the runs of all workers of a client apart from an isolated attempt, so that a crash during
 * that attempt is the fault of its own message.
 */
export class HandlerIsolation {
  /** No other run may start. Check it again after `waitForChange`. */
  isIsolating = false;
  private readonly condition = new Condition();
  private runCount = 0;

  /** Resolves after the current isolated attempt. Another may have started since. */
  waitForChange(): Promise<void> {
    return this.condition.waitUntil(() => !this.isIsolating);
  }

  addRun(): void {
    this.runCount++;
  }

  removeRun(): void {
    this.runCount--;
    this.condition.notifyAll();
  }

  /** Waits up to `timeoutMs` for the other runs, and lets none start until `attempt` resolves. */
  async isolateAttempt(timeoutMs: number, attempt: () => Promise<void>): Promise<void> {
    while (this.isIsolating) {
      await this.waitForChange();
    }
    this.isIsolating = true;
    try {
      await this.condition.waitUntil(() => this.runCount === 0, timeoutMs);
      await attempt();
    } finally {
      this.isIsolating = false;
      this.condition.notifyAll();
    }
  }
}
