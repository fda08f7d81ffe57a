package dev.tiller.verifier.load;

import dev.tiller.client.AsyncHandler;
import dev.tiller.client.CommitListener;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerException;
import dev.tiller.client.Transaction;
import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.attribution.MessageTrace;
import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.Recorder;
import dev.tiller.verifier.measurement.StallTracker;
import dev.tiller.verifier.verification.Hashing;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.KeyState;
import dev.tiller.verifier.verification.Operation;
import dev.tiller.verifier.workload.TrafficModel;
import dev.tiller.verifier.workload.Workload.Stage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The handler of one worker. It runs on its client's callback thread. */
final class StageHandler implements AsyncHandler {
  private static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(true);

  private final RunContext context;
  private final LoadClient client;
  private final int stageIndex;
  private final Stage stage;
  private final StageLag lag;
  private final StallTracker stalls;
  private final SplittableRandom random;

  StageHandler(
      RunContext context,
      LoadClient client,
      int stageIndex,
      Stage stage,
      StageLag lag,
      StallTracker stalls,
      SplittableRandom random) {
    this.context = context;
    this.client = client;
    this.stageIndex = stageIndex;
    this.stage = stage;
    this.lag = lag;
    this.stalls = stalls;
    this.random = random;
  }

  @Override
  public CompletionStage<?> handle(ReceivedMessage message, Transaction transaction) {
    client.recorder().addEvents(Event.DELIVERY, 1);
    long handlerUs = StageBehavior.drawHandlerUs(stage, random);
    if (!StageBehavior.applyRandomFailure(stage, transaction, random)) {
      handlerUs = prepareCommit(message, transaction, handlerUs);
    }
    if (handlerUs == 0) {
      return COMPLETED;
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();

    client.handlerTimer().scheduleTask(handlerUs, () -> completion.complete(true));
    return completion;
  }

  /** Stages the effects, and returns the handler's duration, which the lag may extend. */
  private long prepareCommit(ReceivedMessage message, Transaction transaction, long workUs) {
    ByteBuffer body = message.bodyBuffer();
    int length = body.remaining();
    body.get(client.payloadBuffer(), 0, length);
    MessageHeader header = MessageHeader.readFrom(client.payloadBuffer());
    long address = MessageFactory.parseAddress(stageIndex, message);
    long nowUs = context.clock().getElapsedUs();
    long dueUs = lag.takeDueUs(nowUs);
    long handlerUs = dueUs == 0 ? workUs : Math.max(workUs, dueUs - nowUs);
    // The time that a message spends in a failed attempt, its backoff or the lag is not a stall.
    long deliverableUs = message.attempt() == 1 ? header.createdMs() * 1000L : nowUs;
    DeliveryTrace trace = context.traceDelivery(message, header, body, nowUs, handlerUs);
    PendingCommit commit =
        new PendingCommit(
            Item.ofMessage(address, header.messageId(), client.payloadBuffer(), length),
            header.scheduledUs(),
            Math.max(dueUs, Math.max(0, deliverableUs) + workUs),
            trace);

    int source = KeyState.NO_SOURCE;
    int version = 0;
    if (Item.decodeKey(address) != TrafficModel.UNKEYED) {
      source = Item.decodeKey(address) + 1;
      version = commit.updateState(transaction, header);
    }
    for (int index = 0; index < stage.outputs(); index++) {
      IdentifiedMessage output =
          createOutput(
              address,
              new MessageHeader(
                  header.messageId() * stage.outputs() + index,
                  header.scheduledUs(),
                  (int) ((nowUs + handlerUs) / 1000),
                  source,
                  version * stage.outputs() + index),
              trace.createOutputTrace());
      transaction.send(output.message());
      commit.operation.writes().add(output.item());
    }
    transaction.onCommit(commit);
    return handlerUs;
  }

  /** The destination and size depend only on the message ID, so every attempt draws the same. */
  private IdentifiedMessage createOutput(
      long inputAddress, MessageHeader header, MessageTrace trace) {
    SplittableRandom outputRandom =
        new SplittableRandom(
            Hashing.hashPair(context.getWorkload().seed() + stageIndex + 1, header.messageId()));
    int queue = Item.decodeQueue(inputAddress);
    int key = Item.decodeKey(inputAddress);
    if (stage.rekey() && header.scheduledUs() != MessageHeader.MINIMAL) {
      queue = context.traffic().findQueue(outputRandom.nextDouble());
      key = context.traffic().drawKey(queue, outputRandom);
    }
    return context
        .messages()
        .createMessage(Item.encodeAddress(stageIndex + 1, queue, key), header, trace, outputRandom);
  }

  /** The effects of one delivery, which count only if its commit succeeds. */
  private final class PendingCommit implements CommitListener {
    final Operation operation =
        new Operation(new ArrayList<>(2), new ArrayList<>(1 + stage.outputs()));
    private final Item input;
    private final long scheduledUs;
    private final long committableUs;
    private final DeliveryTrace trace;
    private boolean createsState;
    private boolean reordered;

    PendingCommit(Item input, long scheduledUs, long committableUs, DeliveryTrace trace) {
      this.trace = trace;
      this.input = input;
      this.scheduledUs = scheduledUs;
      this.committableUs = committableUs;
      operation.reads().add(input);
    }

    /** Sets the key's next state and returns its version. */
    int updateState(Transaction transaction, MessageHeader header) {
      byte[] previous = transaction.getState();
      KeyState next =
          KeyState.computeNext(
              previous, stage.stateBytes(), header.messageId(), header.source(), header.sequence());
      transaction.setState(next.bytes());
      if (previous != null) {
        operation.reads().add(Item.ofState(input.address(), previous));
      }
      operation.writes().add(Item.ofState(input.address(), next.bytes()));
      createsState = previous == null;
      reordered = next.reordered();
      return next.version();
    }

    @Override
    public void onOutcome(ReceivedMessage message, @Nullable TillerException failure) {
      if (failure != null) {
        context.errors().recordError("commit", failure);
        if (ErrorLog.isRefusal(failure)) {
          client.recorder().addEvents(Event.REJECTED_COMMIT, 1);
          return;
        }
        client.recorder().addEvents(Event.UNKNOWN_OUTCOME, 1);
        client.commits().recordUncertainOperation(operation);
      } else {
        client.commits().recordOperation(operation);
        if (reordered) {
          client.commits().recordReordering(input);
        }
        recordMeasurements(client.recorder(), message.queue(), context.clock().getElapsedUs());
      }
      if (createsState) {
        client.createdKeys().add(input.address());
      }
    }

    private void recordMeasurements(Recorder recorder, String queue, long nowUs) {
      recorder.addEvents(Event.COMMITTED_OUTPUT, stage.outputs());
      recorder.recordCommit(nowUs);
      stalls.recordCommit(
          Item.decodeQueue(input.address()),
          committableUs,
          nowUs,
          recorder.createStallListener(trace, queue));
      if (scheduledUs < 0) {
        recorder.recordBacklogCommit(nowUs);
      } else if (stage.outputs() == 0) {
        recorder.recordLatency(scheduledUs, nowUs);
        recorder.getTraces().recordLatency(trace, scheduledUs, nowUs);
      }
    }
  }
}
