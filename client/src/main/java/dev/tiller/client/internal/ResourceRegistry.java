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

  /** Set while a close waits for the workers, and so still serves their handlers. */
  private @Nullable Runnable deferredListener;

  /** Adds a resource. Returns false if the client is closing. */
  public boolean tryRegister(Resource resource) {
    if (emptyListener != null || (deferredListener != null && resource.isWorker())) {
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
      if (resource.isWorker() && listWorkers().isEmpty()) {
        closeOtherResources();
      }
    }
  }

  /**
   * Closes the workers and then the other resources, and runs {@code listener} once all have ended.
   */
  public void closeAll(Runnable listener) {
    deferredListener = listener;
    List<Resource> workers = listWorkers();
    if (workers.isEmpty()) {
      closeOtherResources();
    }
    workers.forEach(Resource::startClosing);
  }

  public void abortAll() {
    closeOtherResources();
    aborted = true;
    List.copyOf(resources).forEach(Resource::abortWork);
  }

  private List<Resource> listWorkers() {
    return resources.stream().filter(Resource::isWorker).toList();
  }

  private void closeOtherResources() {
    if (deferredListener != null) {
      emptyListener = deferredListener;
      deferredListener = null;
      notifyIfEmpty();
      List.copyOf(resources).forEach(Resource::startClosing);
    }
  }

  private void notifyIfEmpty() {
    if (emptyListener != null && resources.isEmpty()) {
      emptyListener.run();
    }
  }
}
