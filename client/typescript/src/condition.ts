/** The longest delay that setTimeout supports. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** A condition variable for promises. */
export class Condition {
  private readonly checks = new Set<() => void>();

  /** Resolves when `predicate` holds at a notification, or after `timeoutMs`. */
  waitUntil(predicate: () => boolean, timeoutMs = Infinity): Promise<void> {
    if (predicate()) {
      return Promise.resolve();
    }
    return new Promise((resolve) => {
      const endWait = () => {
        clearTimeout(timer);
        this.checks.delete(checkPredicate);
        resolve();
      };
      const checkPredicate = () => predicate() && endWait();
      const timer =
        timeoutMs > MAX_TIMEOUT_MS ? undefined : setTimeout(endWait, Math.max(0, timeoutMs));
      this.checks.add(checkPredicate);
    });
  }

  notifyAll(): void {
    this.checks.forEach((checkPredicate) => checkPredicate());
  }
}
