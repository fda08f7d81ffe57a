package dev.tiller.gateway.api;

import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TimerChange;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the body of each request. An unknown field is an error, since it may be a misspelling. */
final class RequestBodies {
  record Send(long epoch, long firstSequence, List<Message> messages) {}

  /** One element of a batch of commits. */
  sealed interface BatchElement {}

  record Commit(
      String lease,
      int messageCount,
      StateChange stateChange,
      List<Message> outputs,
      List<TimerChange> timers)
      implements BatchElement {}

  record RefusedCommit(Exception refusal) implements BatchElement {}

  record Receive(String queue, ReceiveOptions options, boolean confirmsIsolation) {}

  record CommitBatch(List<BatchElement> elements, @Nullable Receive receive) {}

  record Renewal(String lease, Duration leaseDuration) {}

  enum NackAction {
    RETRY,
    DEFER,
    DEAD_LETTER,
    PARK
  }

  record Nack(NackAction action, @Nullable Duration delay, String error) {}

  private static final long MAX_WAIT_MS = 60_000;

  private static final int MAX_COMMITS_PER_REQUEST = 1000;

  private static final int MAX_RENEWALS_PER_REQUEST = 1000;

  private RequestBodies() {}

  static Send parseSend(JsonInput input) throws IOException {
    Long epoch = null;
    Long firstSequence = null;
    List<Message> messages = null;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "epoch" -> epoch = input.readLong();
        case "first_sequence" -> firstSequence = input.readLong();
        case "messages" -> messages = input.readMessages(Limits.MAX_MESSAGES_PER_SEND);
        default -> throw input.createUnknownFieldError("epoch, first_sequence, messages");
      }
    }
    if (epoch == null || firstSequence == null || messages == null) {
      throw input.createError("\"epoch\", \"first_sequence\" and \"messages\" are required");
    }
    return new Send(epoch, firstSequence, messages);
  }

  /** Parses a receive, which names its own queue if {@code pathQueue} is null. */
  static Receive parseReceive(JsonInput input, @Nullable String pathQueue) throws IOException {
    String queue = pathQueue;
    ReceiveOptions options = ReceiveOptions.DEFAULT;
    boolean confirmsIsolation = false;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "max_messages" -> options = options.withMaxMessages(input.readInt());
        case "max_messages_per_key" -> options = options.withMaxMessagesPerKey(input.readInt());
        case "wait_ms" -> options = options.withWaitTime(input.readMilliseconds());
        case "lease_ms" -> options = options.withLeaseDuration(input.readMilliseconds());
        case "confirms_isolation" -> confirmsIsolation = input.readBoolean();
        case "queue" -> queue = input.readText();
        default ->
            throw input.createUnknownFieldError(
                "max_messages, max_messages_per_key, wait_ms, lease_ms, confirms_isolation, queue");
      }
    }
    long waitMs = options.waitTime().toMillis();
    if (waitMs < 0 || waitMs > MAX_WAIT_MS) {
      throw input.createError("wait_ms is " + waitMs + " but must be from 0 to " + MAX_WAIT_MS);
    }
    if (queue == null) {
      throw input.createError("a receive has no \"queue\" field");
    }
    if (pathQueue != null && !queue.equals(pathQueue)) {
      throw input.createError("\"queue\" differs from the queue in the path");
    }
    return new Receive(queue, options, confirmsIsolation);
  }

  static CommitBatch parseCommits(JsonInput input) throws IOException {
    List<BatchElement> elements = null;
    Receive receive = null;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "commits" ->
            elements =
                input.readObjects(
                    MAX_COMMITS_PER_REQUEST,
                    element ->
                        element.readOrSkipObject(
                            fields -> parseCommit(fields, null), RefusedCommit::new));
        case "receive" -> receive = input.readObject(fields -> parseReceive(fields, null));
        default -> throw input.createUnknownFieldError("commits, receive");
      }
    }
    if (elements == null) {
      throw input.createError("\"commits\" is required");
    }
    return new CommitBatch(elements, receive);
  }

  /** Parses a commit, which names its own lease if {@code pathLease} is null. */
  static Commit parseCommit(JsonInput input, @Nullable String pathLease) throws IOException {
    String lease = pathLease;
    List<StateChange> changes = new ArrayList<>(1);
    List<Message> outputs = List.of();
    List<TimerChange> timers = new ArrayList<>(0);
    boolean chained = false;
    int messageCount = 1;
    for (String field = input.readFieldName(); field != null; field = input.readFieldName()) {
      switch (field) {
        case "state" ->
            changes.add(input.isNull() ? StateChange.DELETE : StateChange.set(input.readContent()));
        case "state_base64" ->
            changes.add(input.isNull() ? StateChange.DELETE : StateChange.set(input.readBase64()));
        case "delete_state" -> {
          if (!input.isNull() && input.readBoolean()) {
            changes.add(StateChange.DELETE);
          }
        }
        case "outputs" ->
            outputs =
                input.isNull() ? List.of() : input.readMessages(Limits.MAX_OUTPUTS_PER_COMMIT);
        case "set_timers" ->
            timers.addAll(
                input.isNull() ? List.of() : input.readTimers(Limits.MAX_OUTPUTS_PER_COMMIT));
        case "cancel_timers" ->
            timers.addAll(
                input.isNull()
                    ? List.of()
                    : input.readCancellations(Limits.MAX_OUTPUTS_PER_COMMIT));
        case "chained_state" -> chained = !input.isNull() && input.readBoolean();
        case "message_count" -> messageCount = input.isNull() ? 1 : input.readInt();
        case "lease" -> lease = input.readText();
        default ->
            throw input.createUnknownFieldError(
                "state, state_base64, delete_state, chained_state, outputs, set_timers, cancel_timers,"
                    + " message_count, lease");
      }
    }
    if (lease == null) {
      throw input.createError("a commit has no \"lease\" field");
    }
    if (pathLease != null && !lease.equals(pathLease)) {
      throw input.createError("\"lease\" differs from the lease in the path");
    }
    if (changes.size() > 1) {
      throw input.createError(
          "expected at most one of \"state\", \"state_base64\" and \"delete_state\"");
    }
    if (timers.size() > 1
        && timers.stream().map(TimerChange::name).distinct().count() < timers.size()) {
      throw input.createError("a name occurs twice in \"set_timers\" and \"cancel_timers\"");
    }
    StateChange change = changes.isEmpty() ? StateChange.KEEP : changes.get(0);
    return new Commit(lease, messageCount, chained ? change.asChained() : change, outputs, timers);
  }

  static Duration parseRenew(JsonInput input) throws IOException {
    Duration leaseDuration = Duration.ZERO;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      if (!field.equals("lease_ms")) {
        throw input.createUnknownFieldError("lease_ms");
      }
      leaseDuration = input.readMilliseconds();
    }
    return leaseDuration;
  }

  static List<Renewal> parseRenewals(JsonInput input) throws IOException {
    List<Renewal> renewals = null;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      if (!field.equals("renewals")) {
        throw input.createUnknownFieldError("renewals");
      }
      renewals = input.readObjects(MAX_RENEWALS_PER_REQUEST, RequestBodies::parseRenewal);
    }
    if (renewals == null) {
      throw input.createError("\"renewals\" is required");
    }
    return renewals;
  }

  private static Renewal parseRenewal(JsonInput input) throws IOException {
    String lease = null;
    Duration leaseDuration = Duration.ZERO;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "lease" -> lease = input.readText();
        case "lease_ms" -> leaseDuration = input.readMilliseconds();
        default -> throw input.createUnknownFieldError("lease, lease_ms");
      }
    }
    if (lease == null) {
      throw input.createError("a renewal has no \"lease\" field");
    }
    return new Renewal(lease, leaseDuration);
  }

  static Nack parseNack(JsonInput input) throws IOException {
    Duration delay = null;
    String error = "";
    NackAction action = NackAction.RETRY;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "delay_ms" -> delay = input.readMilliseconds();
        case "action" -> action = parseNackAction(input);
        case "error" -> error = input.readText();
        default -> throw input.createUnknownFieldError("action, delay_ms, error");
      }
    }
    if (delay == null && action == NackAction.DEFER) {
      throw input.createError("the action \"defer\" requires \"delay_ms\"");
    }
    if (delay != null && action != NackAction.RETRY && action != NackAction.DEFER) {
      throw input.createError("\"delay_ms\" requires the action \"retry\" or \"defer\"");
    }
    return new Nack(action, delay, error);
  }

  private static NackAction parseNackAction(JsonInput input) throws IOException {
    return switch (input.readText()) {
      case "retry" -> NackAction.RETRY;
      case "defer" -> NackAction.DEFER;
      case "dead_letter" -> NackAction.DEAD_LETTER;
      case "park" -> NackAction.PARK;
      default -> throw input.createError("\"action\" must be retry, defer, dead_letter or park");
    };
  }

  static RedriveOptions parseRedrive(JsonInput input, RedriveOptions defaults) throws IOException {
    RedriveOptions options = defaults;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      options =
          switch (field) {
            case "target_queue" -> options.withTargetQueue(input.readText());
            case "max_messages" -> options.withMaxCount(input.readLong());
            case "cursor" -> options.withCursor(input.readText());
            default -> throw input.createUnknownFieldError("target_queue, max_messages, cursor");
          };
    }
    return options;
  }
}
