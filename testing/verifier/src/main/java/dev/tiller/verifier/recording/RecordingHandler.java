package dev.tiller.verifier.recording;

import dev.tiller.client.AsyncHandler;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.Transaction;
import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.load.MessageFactory;
import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.load.MessageHeader;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.load.StageBehavior;
import dev.tiller.verifier.load.StageLag;
import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.recording.RecordedEvent.CommitCompleted;
import dev.tiller.verifier.recording.RecordedEvent.CommitInvoked;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import dev.tiller.verifier.recording.RecordedEvent.Traced;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.workload.Workload.Stage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;

/** One worker's handler, which records each delivery and commit. It runs on the callback thread. */
final class RecordingHandler implements AsyncHandler {
  private final ProcessContext context;
  private final int stageIndex;
  private final Stage stage;
  private final StageLag lag;
  private final SplittableRandom random;

  private RecordingHandler(
      ProcessContext context, int stageIndex, StageLag lag, SplittableRandom random) {
    this.context = context;
    this.stageIndex = stageIndex;
    this.stage = context.run().getWorkload().stages().get(stageIndex);
    this.lag = lag;
    this.random = random;
  }

  /**
   * Starts this process's share of the workers. They serve all queues, so that the workers of a
   * paused process race against replacements when it resumes.
   */
  static void startWorkers(ProcessContext context, SplittableRandom random) {
    RecordingPlan plan = context.plan();
    List<Stage> stages = plan.getLoad().workload().stages();
    for (int index = 0; index < stages.size(); index++) {
      int stageIndex = index;
      Stage stage = stages.get(stageIndex);
      int workerCount =
          (stage.workers() + plan.options().processCount() - 1) / plan.options().processCount();
      StageLag lag =
          new StageLag(
              plan.getLoad(), stageIndex, Part.WHOLE_RUN, 1.0 / plan.options().processCount());
      for (int worker = 0; worker < workerCount; worker++) {
        List<String> queueNames =
            context
                .run()
                .traffic()
                .listAssignedQueues(worker, workerCount)
                .mapToObj(queue -> plan.getLoad().formatQueueName(stageIndex, queue))
                .toList();
        context
            .client()
            .newWorker(queueNames)
            .concurrency(stage.concurrency())
            .leaseDuration(plan.computeLeaseDuration(stage))
            .autoRenew(false)
            .onError(error -> context.run().errors().recordError("worker", error))
            .startAsync(new RecordingHandler(context, stageIndex, lag, random.split()));
      }
    }
  }

  @Override
  public CompletionStage<?> handle(ReceivedMessage message, Transaction transaction) {
    long handlerUs = StageBehavior.drawHandlerUs(stage, random);
    long stateId = StateBytes.decodeStateId(transaction.getState(), stage.stateBytes());
    boolean fails = StageBehavior.applyRandomFailure(stage, transaction, random);
    byte[] body = message.body();
    MessageHeader header = MessageHeader.readFrom(body);
    long nowUs = context.plan().computeElapsedUs();
    long dueUs = fails ? 0 : lag.takeDueUs(nowUs);
    long deliverableUs = message.attempt() == 1 ? header.createdMs() * 1000L : nowUs;
    long committableUs = Math.max(dueUs, Math.max(0, deliverableUs) + handlerUs);
    handlerUs = dueUs == 0 ? handlerUs : Math.max(handlerUs, dueUs - nowUs);
    Delivered delivery = describeDelivery(message, body, header, stateId, committableUs);
    DeliveryTrace trace =
        context.run().traceDelivery(message, header, ByteBuffer.wrap(body), nowUs, handlerUs);
    context.history().appendEvent(delivery);
    context.history().appendEvent(new Traced(delivery.deliveryId(), trace));
    if (!fails) {
      prepareCommit(delivery, trace, message.key() != null, transaction);
    }
    return handlerUs == 0
        ? CompletableFuture.completedFuture(true)
        : new CompletableFuture<>().completeOnTimeout(true, handlerUs, TimeUnit.MICROSECONDS);
  }

  private Delivered describeDelivery(
      ReceivedMessage message,
      byte[] body,
      MessageHeader header,
      long stateId,
      long committableUs) {
    long address = MessageFactory.parseAddress(stageIndex, message);
    return new Delivered(
        context.allocateId(),
        Item.ofMessage(address, header.messageId(), body, body.length),
        message.fencingToken(),
        stateId,
        header.scheduledUs(),
        committableUs);
  }

  private void prepareCommit(
      Delivered delivery, DeliveryTrace trace, boolean keyed, Transaction transaction) {
    long deliveryId = delivery.deliveryId();
    if (keyed) {
      transaction.setState(StateBytes.encodeState(deliveryId, stage.stateBytes()));
    }
    List<Item> outputs = new ArrayList<>(stage.outputs());
    for (int index = 0; index < stage.outputs(); index++) {
      IdentifiedMessage output =
          context.createMessage(
              drawOutputAddress(delivery.message().address()),
              delivery.scheduledUs(),
              trace.createOutputTrace(),
              random);
      transaction.send(output.message());
      outputs.add(output.item());
    }
    context.history().appendEvent(new CommitInvoked(deliveryId, outputs));
    transaction.onCommit(
        (message, failure) ->
            context
                .history()
                .appendEvent(new CommitCompleted(deliveryId, Answer.fromFailure(failure))));
  }

  private long drawOutputAddress(long inputAddress) {
    return stage.rekey()
        ? context.drawAddress(stageIndex + 1, random.nextDouble(), random)
        : Item.encodeAddress(
            stageIndex + 1, Item.decodeQueue(inputAddress), Item.decodeKey(inputAddress));
  }
}
