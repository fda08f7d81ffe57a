package dev.tiller.verifier.recording;

import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.recording.RecordedEvent.CommitCompleted;
import dev.tiller.verifier.recording.RecordedEvent.CommitInvoked;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import dev.tiller.verifier.recording.RecordedEvent.FinalState;
import dev.tiller.verifier.recording.RecordedEvent.ResendUndetected;
import dev.tiller.verifier.recording.RecordedEvent.SendCompleted;
import dev.tiller.verifier.recording.RecordedEvent.SendInvoked;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.Verdict;
import dev.tiller.verifier.workload.TrafficModel;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks the events of a complete history, given in time order, against the guarantees.
 *
 * <p>Every state names the commit that wrote it, and every commit records the state that it read.
 * Following these links from a key's final state yields exactly the commits that took effect, in
 * their order, including those whose client never got an answer.
 */
public final class HistoryCheck {
  private static final int MAX_DESCRIPTIONS_PER_KIND = 10;
  private static final long NEVER = Long.MAX_VALUE;

  private enum Kind {
    LOST,
    DUPLICATED,
    REORDERED,
    STATE_MISMATCH
  }

  private static final class Message {
    final Item item;
    final long invokedNanos;

    /** The producer session, or the address of the key whose commit emitted the message. */
    final long source;

    final @Nullable Attempt origin;
    Answer answer = Answer.UNKNOWN;

    /** When a client first learned that the message was stored. */
    long visibleNanos = NEVER;

    @Nullable Attempt effectiveAttempt;
    boolean hasUnobservableAttempt;

    Message(Item item, long invokedNanos, long source, @Nullable Attempt origin) {
      this.item = item;
      this.invokedNanos = invokedNanos;
      this.source = source;
      this.origin = origin;
    }

    long getVisibleNanos() {
      return origin == null ? visibleNanos : origin.visibleNanos;
    }

    @Override
    public String toString() {
      return item.formatDescription();
    }
  }

  private static final class Attempt {
    final long fencingToken;
    final long stateId;
    final Message message;

    /** A delivery whose commit is never invoked must have no effect either. */
    Answer answer = Answer.REFUSED;

    /** When a client first saw the reply or an output. */
    long visibleNanos = NEVER;

    boolean effective;

    Attempt(Delivered delivery, Message message) {
      this.fencingToken = delivery.fencingToken();
      this.stateId = delivery.stateId();
      this.message = message;
    }

    @Override
    public String toString() {
      return "the commit with token " + fencingToken + " of " + message;
    }
  }

  private final Long2ObjectMap<Message> messages = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Attempt> attempts = new Long2ObjectOpenHashMap<>();
  private final List<FinalState> finalStates = new ArrayList<>();
  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> descriptions = new ArrayList<>();

  public void addEvent(RecordedEvent event, long timeNanos) {
    if (event instanceof SendInvoked send) {
      messages.put(
          send.message().number(), new Message(send.message(), timeNanos, send.sessionId(), null));
    } else if (event instanceof SendCompleted send) {
      Message message = Objects.requireNonNull(messages.get(send.messageId()));
      message.answer = send.answer();
      if (send.answer() == Answer.SUCCEEDED) {
        message.visibleNanos = Math.min(message.visibleNanos, timeNanos);
      }
    } else if (event instanceof ResendUndetected resend) {
      reportViolation(
          Kind.DUPLICATED,
          "P2: a resend of %s was saved again".formatted(messages.get(resend.messageId())));
    } else if (event instanceof Delivered delivery) {
      addDelivery(delivery, timeNanos);
    } else if (event instanceof CommitInvoked commit) {
      Attempt attempt = Objects.requireNonNull(attempts.get(commit.deliveryId()));
      attempt.answer = Answer.UNKNOWN;
      for (Item output : commit.outputs()) {
        messages.put(
            output.number(),
            new Message(output, timeNanos, attempt.message.item.address(), attempt));
      }
    } else if (event instanceof CommitCompleted commit) {
      Attempt attempt = Objects.requireNonNull(attempts.get(commit.deliveryId()));
      attempt.answer = commit.answer();
      if (commit.answer() == Answer.SUCCEEDED) {
        attempt.visibleNanos = Math.min(attempt.visibleNanos, timeNanos);
      }
    } else if (event instanceof FinalState state) {
      finalStates.add(state);
    }
  }

  public Verdict computeVerdict() {
    finalStates.forEach(state -> checkOrder(traceCommits(state)));
    attempts.values().forEach(this::checkAttempt);
    messages.values().forEach(this::checkMessage);
    return new Verdict(
        counts.getOrDefault(Kind.LOST, 0L),
        counts.getOrDefault(Kind.DUPLICATED, 0L),
        counts.getOrDefault(Kind.REORDERED, 0L),
        counts.getOrDefault(Kind.STATE_MISMATCH, 0L),
        descriptions);
  }

  private void addDelivery(Delivered delivery, long timeNanos) {
    Message message = messages.get(delivery.message().number());
    if (message == null || !message.item.equals(delivery.message())) {
      message = new Message(delivery.message(), timeNanos, 0, null);
      reportViolation(
          Kind.DUPLICATED, "P1: %s was delivered, but no client sent it".formatted(message));
    }
    message.visibleNanos = Math.min(message.visibleNanos, timeNanos);
    if (message.origin != null) {
      message.origin.visibleNanos = Math.min(message.origin.visibleNanos, timeNanos);
    }
    attempts.put(delivery.deliveryId(), new Attempt(delivery, message));
  }

  /** Returns the commits that took effect on a key, oldest first. */
  private List<Attempt> traceCommits(FinalState state) {
    List<Attempt> commits = new ArrayList<>();
    long stateId = state.stateId();
    while (stateId != RecordedEvent.NO_STATE) {
      Attempt writer = attempts.get(stateId);
      if (writer == null || writer.effective || writer.message.item.address() != state.address()) {
        reportViolation(
            Kind.STATE_MISMATCH,
            "P3: key %d of stage %d had a state that none of its commits wrote"
                .formatted(Item.decodeKey(state.address()), Item.decodeStage(state.address())));
        break;
      }
      writer.effective = true;
      commits.add(writer);
      stateId = writer.stateId;
    }
    Collections.reverse(commits);
    return commits;
  }

  private void checkOrder(List<Attempt> commits) {
    Map<Long, Message> lastBySource = new HashMap<>();
    Message lastInvoked = null;
    long lastToken = Long.MIN_VALUE;
    for (Attempt commit : commits) {
      Message message = commit.message;
      if (commit.fencingToken <= lastToken) {
        reportViolation(
            Kind.REORDERED, "P3: %s took effect after token %d".formatted(commit, lastToken));
      }
      lastToken = commit.fencingToken;
      Message previous = lastBySource.put(message.source, message);
      if (previous != null && precedesAtSource(message, previous)) {
        reportViolation(
            Kind.REORDERED, "P4: %s overtook %s of the same source".formatted(previous, message));
      } else if (lastInvoked != null && message.getVisibleNanos() < lastInvoked.invokedNanos) {
        reportViolation(
            Kind.REORDERED,
            "P4: %s overtook %s, which was already stored".formatted(lastInvoked, message));
      }
      if (lastInvoked == null || message.invokedNanos > lastInvoked.invokedNanos) {
        lastInvoked = message;
      }
    }
  }

  /** Message IDs increase within a session and within a commit. */
  private static boolean precedesAtSource(Message first, Message second) {
    if (first.origin == null || second.origin == null || first.origin == second.origin) {
      return first.item.number() < second.item.number();
    }
    return isKeyed(first.origin.message) && first.origin.fencingToken < second.origin.fencingToken;
  }

  private void checkAttempt(Attempt attempt) {
    Message message = attempt.message;
    if (attempt.visibleNanos != NEVER && !attempt.effective) {
      attempt.effective = true;
      if (isKeyed(message)) {
        reportViolation(
            Kind.STATE_MISMATCH, "P3: the state change of %s is missing".formatted(attempt));
      }
    }
    if (!attempt.effective) {
      message.hasUnobservableAttempt |= attempt.answer == Answer.UNKNOWN && !isKeyed(message);
      return;
    }
    if (attempt.answer == Answer.REFUSED) {
      reportViolation(Kind.DUPLICATED, "P6: %s was rejected, but took effect".formatted(attempt));
    }
    if (message.effectiveAttempt != null) {
      reportViolation(
          Kind.DUPLICATED, "P3: %s repeats %s".formatted(attempt, message.effectiveAttempt));
    }
    message.effectiveAttempt = attempt;
  }

  private void checkMessage(Message message) {
    boolean stored =
        message.origin == null ? message.visibleNanos != NEVER : message.origin.effective;
    if (stored && message.answer == Answer.REFUSED) {
      reportViolation(Kind.DUPLICATED, "P6: %s was refused, but delivered".formatted(message));
    }
    if (stored && message.effectiveAttempt == null && !message.hasUnobservableAttempt) {
      reportViolation(Kind.LOST, "P1: %s was stored, but never took effect".formatted(message));
    }
  }

  private static boolean isKeyed(Message message) {
    return Item.decodeKey(message.item.address()) != TrafficModel.UNKEYED;
  }

  private void reportViolation(Kind kind, String description) {
    if (counts.merge(kind, 1L, Long::sum) <= MAX_DESCRIPTIONS_PER_KIND) {
      descriptions.add(description);
    }
  }
}
