package dev.tiller.replication;

import static java.util.Objects.requireNonNull;

import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One shard's serial executor. Its tasks run in order on the loop that owns the shard at that time,
 * so callbacks and timers follow the shard to another loop. Thread-safe.
 */
final class ShardLoop {
  final HostContext host;
  final EventLoop eventLoop = new ForwardingEventLoop();

  /** The owner's generator. Use it only on the owner. */
  final RandomGenerator random = () -> getOwner().random.nextLong();

  /** Guarded by this object's monitor. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** Supplies the clocks and timers, also while the shard has no owner. */
  private volatile EventLoop lastOwnerLoop;

  /** Null between {@link #clearOwner} and {@link #setOwner}, while tasks only accumulate. */
  private volatile @Nullable LoopIo owner;

  ShardLoop(LoopIo owner) {
    host = owner.host;
    lastOwnerLoop = owner.eventLoop;
    this.owner = owner;
  }

  /** Call it only on the owner. */
  LoopIo getOwner() {
    return requireNonNull(owner);
  }

  void executeOnOwner(Consumer<LoopIo> task) {
    addTask(() -> task.accept(getOwner()));
  }

  boolean isOwnedBy(LoopIo loop) {
    return owner == loop;
  }

  boolean runsOn(EventLoop loop) {
    LoopIo current = owner;
    return current != null && current.eventLoop == loop;
  }

  int getBrokerId() {
    return getOwner().getBrokerId();
  }

  /** Call it on the owner, which must not access the shard afterwards. */
  void clearOwner() {
    owner = null;
  }

  /** Call it on {@code newOwner}. */
  synchronized void setOwner(LoopIo newOwner) {
    lastOwnerLoop = newOwner.eventLoop;
    owner = newOwner;
    for (int taskCount = tasks.size(); taskCount > 0; taskCount--) {
      scheduleNextTask();
    }
  }

  /** Atomic, so that the task keeps its order with those that its caller gives to the owner. */
  private synchronized void addTask(Runnable task) {
    tasks.add(task);
    scheduleNextTask();
  }

  private synchronized @Nullable Runnable pollTask() {
    return tasks.poll();
  }

  private void scheduleNextTask() {
    LoopIo loop = owner;
    if (loop != null) {
      loop.eventLoop.execute(() -> runNextTask(loop));
    }
  }

  /** Does nothing on a former owner: {@link #setOwner} schedules each queued task again. */
  private void runNextTask(LoopIo loop) {
    Runnable task = isOwnedBy(loop) ? pollTask() : null;
    if (task != null) {
      task.run();
    }
  }

  private final class ForwardingEventLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      addTask(task);
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable task) {
      ForwardedTimer timer = new ForwardedTimer(task);
      lastOwnerLoop.scheduleNanos(delayNanos, () -> execute(timer::runUnlessCancelled));
      return timer;
    }

    @Override
    public long getMonotonicNanos() {
      return lastOwnerLoop.getMonotonicNanos();
    }

    @Override
    public long getWallClockMs() {
      return lastOwnerLoop.getWallClockMs();
    }
  }

  private static final class ForwardedTimer implements EventLoop.Timer {
    private @Nullable Runnable task;

    ForwardedTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    void runUnlessCancelled() {
      if (task != null) {
        task.run();
      }
    }
  }
}
