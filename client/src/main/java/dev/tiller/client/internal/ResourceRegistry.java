package dev.tiller.client.internal;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open resources of a client. Owned by the loop. */
public final class ResourceRegistry {
  private final Set<Resource> resources = new LinkedHashSet<>();
  private @Nullable Runnable emptyListener;
  private boolean aborted;

  /** Adds a resource. Returns false if the client is closing. */
  public boolean tryRegister(Resource resource) {
    if (emptyListener != null) {
      return false;
    }
    resources.add(resource);
    return true;
  }

  /** Adds a resource even during the client's close. Returns false once that waits for none. */
  public boolean tryRegisterCleanup(Resource resource) {
    if (aborted || (isClosing() && resources.isEmpty())) {
      return false;
    }
    if (resources.add(resource) && isClosing()) {
      resource.startClosing();
    }
    return true;
  }

  /** Returns whether the client is closing or closed. */
  public boolean isClosing() {
    return emptyListener != null;
  }

  /** Removes a resource that has ended. */
  public void unregister(Resource resource) {
    if (resources.remove(resource)) {
      notifyIfEmpty();
    }
  }

  /** Starts to close every resource, and runs {@code listener} once all have ended. */
  public void closeAll(Runnable listener) {
    emptyListener = listener;
    notifyIfEmpty();
    List.copyOf(resources).forEach(Resource::startClosing);
  }

  public void abortAll() {
    aborted = true;
    List.copyOf(resources).forEach(Resource::abortWork);
  }

  private void notifyIfEmpty() {
    if (emptyListener != null && resources.isEmpty()) {
      emptyListener.run();
    }
  }
}
