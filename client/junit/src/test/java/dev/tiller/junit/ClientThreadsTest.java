package dev.tiller.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Code of the application that waits for the client, on the client's real threads. */
@ExtendWith(TillerExtension.class)
class ClientThreadsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private TillerClient client;

  @BeforeEach
  void sendMessage(TillerClient embeddedClient) {
    client = embeddedClient;
    client.getAdminClient().createQueue("queue", QueueOptions.DEFAULT).join();
    client.openProducer().send("queue", "key", new byte[0]).join();
  }

  @Test
  void handlerOnAnExecutorThatRunsItInTheCallerMayWaitForTheClient() {
    CompletableFuture<Object> state = new CompletableFuture<>();

    client
        .newWorker("queue")
        .executor(Runnable::run)
        .start(
            (message, transaction) ->
                state.complete(
                    client
                        .getLowLevelClient()
                        .readState("queue", "key")
                        .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)));

    assertThat(state).succeedsWithin(TIMEOUT);
  }

  @Test
  void waitForAListInACallbackThrows() {
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    List<Supplier<CompletableFuture<?>>> reads =
        List.of(
            () -> admin.listKeys("queue", false, 1), () -> admin.peekMessages("queue", "key", 1));
    CompletableFuture<List<Throwable>> failures = new CompletableFuture<>();

    client
        .newWorker("queue")
        .onCommit(
            (message, failure) ->
                failures.complete(
                    reads.stream()
                        .map(read -> catchThrowable(() -> read.get().get(1, TimeUnit.SECONDS)))
                        .toList()))
        .start((message, transaction) -> {});

    assertThat(failures.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join())
        .hasOnlyElementsOfType(IllegalStateException.class);
  }

  @Test
  void senderThatWaitsBehindABlockedProducerContinuesWhenItsOwnSendsEnd(EmbeddedBroker broker) {
    client.getAdminClient().createQueue("full", QueueOptions.DEFAULT.withMaxDepth(1)).join();
    client.openProducer().send("full", "key", new byte[0]).join();
    TillerClient small =
        TillerClient.builder(broker.getBootstrap())
            .sendBufferBytes(1 << 20)
            .maxSendBlockTime(TIMEOUT)
            .build();
    try {
      // A message above the shared part of the buffer takes all of that part.
      CompletableFuture<SendReceipt> blocked =
          small.openProducer().send("full", "key", new byte[1 << 20]);
      Producer producer = small.openProducer();

      List<CompletableFuture<SendReceipt>> sends =
          Stream.generate(() -> producer.send("queue", "key", new byte[3000])).limit(2).toList();

      assertThat(sends.get(1)).succeedsWithin(TIMEOUT);
      assertThat(blocked).isNotDone();
    } finally {
      small.close(Duration.ZERO);
    }
  }
}
