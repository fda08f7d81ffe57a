package dev.tiller.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Delivery;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.TraceContextInterceptor;
import dev.tiller.client.Worker;
import dev.tiller.client.WorkerStatus;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Callbacks, pauses, final nacks and interceptors of a client with real threads. */
class WorkerControlTest extends ContractFixture {
  private enum Callback {
    ASYNC_HANDLER,
    COMMIT_LISTENER,
    ERROR_LISTENER,
    RECEIVE_CONTINUATION
  }

  @ParameterizedTest
  @EnumSource
  @SuppressWarnings("FutureReturnValueIgnored")
  void workerKeepsRunningWhileACallbackBlocks(Callback callback) throws Exception {
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    Runnable block =
        () -> {
          blocked.complete(null);
          released.join();
        };
    sendInputs("a");
    switch (callback) {
      case ASYNC_HANDLER ->
          client
              .newWorker(outputQueue)
              .startAsync(
                  (message, transaction) -> {
                    block.run();
                    return released;
                  });
      case COMMIT_LISTENER ->
          client
              .newWorker(outputQueue)
              .onCommit((message, failure) -> block.run())
              .start((message, transaction) -> {});
      case ERROR_LISTENER ->
          client
              .newWorker("missing")
              .onError(error -> block.run())
              .start((message, transaction) -> {});
      case RECEIVE_CONTINUATION -> startReceive(outputQueue).thenRun(block);
    }
    client.openProducer().send(outputQueue, KEY, new byte[1]);
    try {
      waitFor(blocked);
      CompletableFuture<Void> handled = new CompletableFuture<>();
      client.newWorker(inputQueue).start((message, transaction) -> handled.complete(null));
      assertThat(handled).succeedsWithin(TIMEOUT);
    } finally {
      released.complete(null);
    }
  }

  @Test
  void leaseIsRenewedWhileAnAsynchronousHandlerBlocks() throws Exception {
    sendInputs("a");
    CompletableFuture<String> outcome = new CompletableFuture<>();
    client
        .newWorker(inputQueue)
        .leaseDuration(Duration.ofSeconds(2))
        .onCommit((message, failure) -> outcome.complete(message.attempt() + ":" + failure))
        .startAsync(
            (message, transaction) -> {
              Thread.sleep(2500);
              return CompletableFuture.completedFuture(null);
            });

    assertThat(waitFor(outcome)).isEqualTo("1:null");
  }

  @Test
  void callbackThatWaitsForItsClientFailsInsteadOfDeadlocking() throws Exception {
    sendInputs("a");
    CompletableFuture<String> failure = new CompletableFuture<>();
    client
        .newWorker(inputQueue)
        .onFailure((message, error) -> failure.complete(message + ": " + error))
        .startAsync((message, transaction) -> CompletableFuture.completedFuture(readState()));

    assertThat(waitFor(failure)).contains(inputQueue, "IllegalStateException", "thenCompose");
  }

  @Test
  void refusalInsideAHandlerNamesItsQueueAndMessage() throws Exception {
    sendInputs("a");
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    client
        .newWorker(inputQueue)
        .onError(failure::complete)
        .start((message, transaction) -> transaction.setState(new byte[1 << 20]));

    TillerException refusal = (TillerException) waitFor(failure);
    assertThat(refusal.getKey()).isEqualTo(KEY);
    assertThat(refusal)
        .hasMessageContainingAll("TOO_LARGE", "message " + refusal.getMessageId(), inputQueue)
        .hasStackTraceContaining("setState");
  }

  @Test
  void handlerParksAndThenDeadLettersWithoutUsingAllAttempts() throws Exception {
    client
        .getAdminClient()
        .updateQueue(inputQueue, QueueOptions.DEFAULT.withDeadLetterQueue(outputQueue))
        .join();
    sendInputs("a");
    CompletableFuture<Void> handled = new CompletableFuture<>();
    Worker worker =
        client
            .newWorker(inputQueue)
            .start(
                (message, transaction) -> {
                  transaction.setState(new byte[1]);
                  if (handled.complete(null)) {
                    transaction.park("unknown carrier");
                  } else {
                    transaction.deadLetter("malformed");
                  }
                });
    waitFor(handled);
    waitFor(worker.pause());

    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    KeyInfo key = admin.describeKey(inputQueue, KEY).join();
    assertThat(key.status()).isEqualTo(KeyInfo.Status.PARKED);
    assertThat(key.lastError()).isEqualTo("unknown carrier");

    admin.retryHead(key.headReference()).join();
    worker.resume();
    assertThat(startReceive(outputQueue).join().get(0).headers()).containsValue("malformed");
    assertThat(readState()).isNull();
  }

  @Test
  void pausedWorkerFinishesItsHandlerAndReceivesNothing() throws Exception {
    sendInputs("a", "b");
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    Worker worker =
        client
            .newWorker(inputQueue)
            .start(
                (message, transaction) -> {
                  started.complete(null);
                  released.join();
                });
    waitFor(started);
    assertThat(worker.getStatus())
        .isEqualTo(new WorkerStatus(WorkerStatus.State.RUNNING, 1, 0, 0, 0, null));

    CompletableFuture<Void> drained = worker.pause();
    assertThat(worker.getStatus().state()).isEqualTo(WorkerStatus.State.PAUSED);
    assertThat(drained).isNotDone();
    released.complete(null);
    waitFor(drained);

    assertThat(worker.getStatus())
        .isEqualTo(new WorkerStatus(WorkerStatus.State.PAUSED, 0, 0, 1, 0, null));
    assertThat(receiveInput().attempt()).isEqualTo(1);
    client.close();
    assertThat(worker.getStatus().state()).isEqualTo(WorkerStatus.State.CLOSED);
  }

  @Test
  void errorsNameTheirQueueAndMessage() throws Exception {
    sendInputs("a");
    CompletableFuture<Throwable> error = new CompletableFuture<>();
    CompletableFuture<String> messageId = new CompletableFuture<>();
    client
        .newWorker(inputQueue)
        .onError(error::complete)
        .start(
            (message, transaction) -> {
              messageId.complete(message.messageId());
              transaction.send("missing", KEY, new byte[1]);
            });

    TillerException failure = (TillerException) waitFor(error);
    assertThat(failure)
        .hasMessageContainingAll("missing", inputQueue, "message " + messageId.join());
    assertThat(failure.getKey()).isEqualTo(KEY);
    assertThat(client.openProducer().send(outputQueue, KEY, new byte[8 << 20]))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining(outputQueue);
  }

  @Test
  void traceContextPassesFromASendToTheOutputs() {
    Map<String, String> context =
        Map.of(
            "traceparent",
            "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01",
            "tracestate",
            "a=b");
    Thread senderThread = Thread.currentThread();
    TraceContextInterceptor interceptor =
        new TraceContextInterceptor(
            () ->
                Thread.currentThread().equals(senderThread)
                    ? context
                    : Map.of("traceparent", "malformed"));
    try (TillerClient traced =
        TillerClient.builder(cluster.getBootstrap()).interceptor(interceptor).build()) {
      traced
          .newWorker(inputQueue)
          .start((message, transaction) -> transaction.send(outputQueue, KEY, message.body()));
      traced.openProducer().send(createInput("a")).join();

      assertThat(startReceive(outputQueue).join().get(0).headers()).isEqualTo(context);
    }
  }

  private CompletableFuture<List<Delivery>> startReceive(String queue) {
    return operations.receive(queue, ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT));
  }

  private static <T> T waitFor(CompletableFuture<T> future) throws Exception {
    return future.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }
}
