package dev.tiller.verifier.chaos;

/**
 * An injected fault.
 *
 * @param description its targets and parameters, for the log
 * @param undo ends it; brokers that have exited are restarted afterwards in any case
 */
record ActiveFault(String description, Runnable undo) {
  static ActiveFault withoutUndo(String description) {
    return new ActiveFault(description, () -> {});
  }
}
