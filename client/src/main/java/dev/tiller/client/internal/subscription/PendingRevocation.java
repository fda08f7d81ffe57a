package dev.tiller.client.internal.subscription;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Resource;

/**
 * Delays the client's close, for up to one request timeout, while a stopped consumer revokes its
 * lost grants. Owned by the loop.
 */
final class PendingRevocation implements Resource {
  private final ClientContext context;
  private final Runnable onAborted;
  private boolean closing;
  private boolean aborted;

  PendingRevocation(ClientContext context, Runnable onAborted) {
    this.context = context;
    this.onAborted = onAborted;
  }

  boolean isAborted() {
    return aborted;
  }

  void setActive(boolean active) {
    if (!active || aborted) {
      context.getResources().unregister(this);
    } else if (!context.getResources().tryRegisterCleanup(this)) {
      abortWork();
    }
  }

  @Override
  public void startClosing() {
    if (!closing) {
      closing = true;
      context.getLoop().schedule(context.getSettings().requestTimeoutMs(), this::abortWork);
    }
  }

  @Override
  public void abortWork() {
    aborted = true;
    onAborted.run();
    context.getResources().unregister(this);
  }
}
