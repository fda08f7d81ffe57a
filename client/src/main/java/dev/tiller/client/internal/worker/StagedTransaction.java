package dev.tiller.client.internal.worker;

import dev.tiller.client.AttemptScope;
import dev.tiller.client.CommitListener;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Interceptor;
import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerException;
import dev.tiller.client.TimerChange;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.client.internal.Throwables;
import dev.tiller.client.internal.lease.StagedTimer;
import dev.tiller.client.proxy.spi.RevertibleTransaction;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.transport.buffer.SharedBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The effects and the result of one handler call. The handler owns it until {@link #seal}; it is
 * immutable afterwards.
 */
final class StagedTransaction implements RevertibleTransaction {
  /** Leaves room in a commit for the largest state and lease handle. */
  static final int MAX_OUTPUT_BYTES =
      Limits.MAX_REQUEST_BYTES - Limits.MAX_STATE_BYTES - 2 * Limits.MAX_KEY_BYTES;

  /** What the handler decided. */
  enum Decision {
    COMMIT,
    NACK,
    DEFER,
    DEAD_LETTER,
    PARK,
    ABANDON,
    FAIL
  }

  private final ReceivedMessage message;
  private final LeaseView lease;
  private final Interceptor interceptor;
  private final List<StagedMessage> outputs = new ArrayList<>(0);
  private List<MessageView> timers = List.of();
  private @Nullable SharedBuffer state;
  private boolean stateChanged;
  private int outputBytes;
  private Decision decision = Decision.COMMIT;
  private int nackDelayMs;
  private String reason = "";
  private @Nullable Throwable error;
  private @Nullable CommitListener listener;
  private @Nullable AttemptScope attemptScope;
  private boolean sealed;

  StagedTransaction(
      ReceivedMessage message,
      LeaseView lease,
      @Nullable SharedBuffer state,
      Interceptor interceptor) {
    this.interceptor = interceptor;
    this.message = message;
    this.lease = lease;
    this.state = state;
  }

  @Override
  public byte @Nullable [] getState() {
    return state == null ? null : state.copyToArray(0, state.getLength());
  }

  @Override
  public void setState(byte[] newState) {
    checkNotSealed();
    if (lease.unkeyed()) {
      throw new TillerException(ErrorCode.INVALID_REQUEST, "an unkeyed message cannot have state");
    }
    checkLimit("state size in bytes", newState.length, Limits.MAX_STATE_BYTES);
    state = SharedBuffer.wrap(newState.clone());
    stateChanged = true;
  }

  @Override
  public void deleteState() {
    checkNotSealed();
    stateChanged |= state != null;
    state = null;
  }

  @Override
  public void send(Message output) {
    checkNotSealed();
    StagedMessage staged = StagedMessage.copyOf(interceptor.onOutput(message, output));
    reserveOutput(staged.getEncodedBytes());
    outputs.add(staged);
  }

  @Override
  public void setTimer(String name, Duration delay, byte[] body) {
    changeTimer(TimerChange.set(name, delay, body));
  }

  @Override
  public void cancelTimer(String name) {
    changeTimer(TimerChange.cancel(name));
  }

  @Override
  public void nack(Duration delay) {
    checkNotSealed();
    nackDelayMs = (int) Errors.toCheckedMs("delay_ms", delay, Integer.MAX_VALUE);
    decision = Decision.NACK;
  }

  @Override
  public void defer(Duration delay) {
    nack(delay);
    decision = Decision.DEFER;
  }

  @Override
  public void deadLetter(String newReason) {
    checkNotSealed();
    reason = Objects.requireNonNull(newReason, "reason");
    decision = Decision.DEAD_LETTER;
  }

  @Override
  public void park(String newReason) {
    checkNotSealed();
    reason = Objects.requireNonNull(newReason, "reason");
    decision = Decision.PARK;
  }

  @Override
  public void abandon() {
    checkNotSealed();
    decision = Decision.ABANDON;
  }

  @Override
  public void onCommit(CommitListener newListener) {
    checkNotSealed();
    listener = newListener;
  }

  @Override
  public Runnable createSavepoint() {
    int savedOutputCount = outputs.size();
    int savedTimerCount = timers.size();
    int savedOutputBytes = outputBytes;
    SharedBuffer savedState = state;
    boolean savedStateChanged = stateChanged;
    CommitListener savedListener = listener;
    return () -> {
      checkNotSealed();
      outputs.subList(savedOutputCount, outputs.size()).clear();
      timers = new ArrayList<>(timers.subList(0, savedTimerCount));
      outputBytes = savedOutputBytes;
      state = savedState;
      stateChanged = savedStateChanged;
      listener = savedListener;
    };
  }

  @Override
  public Runnable createRetrySavepoint() {
    Runnable rollback = createSavepoint();
    Decision savedDecision = decision;
    int savedNackDelayMs = nackDelayMs;
    String savedReason = reason;
    return () -> {
      rollback.run();
      decision = savedDecision;
      nackDelayMs = savedNackDelayMs;
      reason = savedReason;
    };
  }

  /** Ends the handler's access. {@code handlerError} is what it threw, or null. */
  void seal(@Nullable Throwable handlerError) {
    sealed = true;
    if (handlerError != null) {
      error = Errors.unwrapCause(handlerError);
      if (error instanceof TillerException refusal && refusal.getQueue() == null) {
        error = refusal.withSubject(message.queue(), message.key(), message.messageId());
        error.setStackTrace(refusal.getStackTrace());
      }
      reason = Throwables.formatSafely(error);
      decision = Decision.FAIL;
    }
  }

  ReceivedMessage getMessage() {
    return message;
  }

  Decision getDecision() {
    return decision;
  }

  @Nullable SharedBuffer getFinalState() {
    return state;
  }

  boolean isStateChanged() {
    return stateChanged;
  }

  List<StagedMessage> getOutputs() {
    return outputs;
  }

  List<MessageView> getTimers() {
    return timers;
  }

  /** Returns the number of outputs and changes of timers, which share a commit's limit. */
  int getOutputCount() {
    return outputs.size() + timers.size();
  }

  int getOutputBytes() {
    return outputBytes;
  }

  String getReason() {
    return reason;
  }

  int getNackDelayMs() {
    return nackDelayMs;
  }

  @Nullable Throwable getError() {
    return error;
  }

  @Nullable CommitListener getListener() {
    return listener;
  }

  void setAttemptScope(AttemptScope attemptScope) {
    this.attemptScope = attemptScope;
  }

  @Nullable AttemptScope getAttemptScope() {
    return attemptScope;
  }

  private void changeTimer(TimerChange change) {
    checkNotSealed();
    if (lease.unkeyed()) {
      throw new TillerException(ErrorCode.INVALID_REQUEST, "an unkeyed message cannot have timers");
    }
    MessageView timer = StagedTimer.copyOf(change).toOutput(lease);
    reserveOutput(timer.getSizeBytes());
    if (timers.isEmpty()) {
      timers = new ArrayList<>(1);
    }
    timers.add(timer);
  }

  private void reserveOutput(int sizeBytes) {
    checkLimit("output count", getOutputCount() + 1, Limits.MAX_OUTPUTS_PER_COMMIT);
    checkLimit("output size in bytes", outputBytes + sizeBytes, MAX_OUTPUT_BYTES);
    outputBytes += sizeBytes;
  }

  private void checkNotSealed() {
    if (sealed) {
      throw new IllegalStateException("the handler of " + message + " has finished");
    }
  }

  private static void checkLimit(String quantity, int value, int limit) {
    if (value > limit) {
      throw new TillerException(
          ErrorCode.TOO_LARGE, "%s is %d but the limit is %d".formatted(quantity, value, limit));
    }
  }
}
