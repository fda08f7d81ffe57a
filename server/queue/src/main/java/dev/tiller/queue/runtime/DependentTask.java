package dev.tiller.queue.runtime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Work that runs atomically once the rows it needs are in memory and its predecessor has run. The
 * creator adds the dependencies, then calls {@link #start}. Without any, the body runs inline.
 */
public final class DependentTask {
  /** The missing call of {@link #start} counts as one. */
  private int dependencyCount = 1;

  private @Nullable Runnable body;
  private @Nullable DependentTask successor;
  private @Nullable BatchGate gate;
  private long arrivalNumber;
  private boolean finished;

  /** Creates an operation whose body writes little or nothing. */
  public DependentTask() {}

  /** Creates an operation whose last dependency is room in the open batch. */
  public DependentTask(BatchGate gate) {
    this.gate = gate;
    arrivalNumber = gate.allocateArrivalNumber();
  }

  /** Orders this operation after {@code predecessor}, which must have no other successor. */
  public void runAfter(@Nullable DependentTask predecessor) {
    if (predecessor != null && !predecessor.finished) {
      checkState(predecessor.successor == null, "the predecessor already has a successor");
      predecessor.successor = this;
      dependencyCount++;
    }
  }

  /** Delays the body until a matching call of {@link #resolveDependency}. */
  public void addDependency() {
    dependencyCount++;
  }

  /** Resolves one dependency. After the last, runs the body and each successor that is ready. */
  public void resolveDependency() {
    DependentTask operation = this;
    while (operation != null && --operation.dependencyCount == 0) {
      operation = operation.tryPassGate() ? operation.runBody() : null;
    }
  }

  /** Sets the body, which runs now or when the last dependency is resolved. */
  public void start(Runnable body) {
    this.body = body;
    resolveDependency();
  }

  public boolean isFinished() {
    return finished;
  }

  /** Returns whether the body may run now. If not, the gate resolves one more dependency. */
  private boolean tryPassGate() {
    BatchGate currentGate = gate;
    gate = null;
    if (currentGate == null || currentGate.isOpen()) {
      return true;
    }
    addDependency();
    currentGate.awaitRoom(arrivalNumber, this::resolveDependency);
    return false;
  }

  /** Returns the successor. A finished operation may stay reachable, so it keeps no references. */
  private @Nullable DependentTask runBody() {
    requireNonNull(body).run();
    DependentTask next = successor;
    body = null;
    successor = null;
    finished = true;
    return next;
  }
}
