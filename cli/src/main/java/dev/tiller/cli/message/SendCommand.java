package dev.tiller.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.common.AttachedValueParser;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.HeaderArguments;
import dev.tiller.cli.common.InputFiles;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller send} command. */
@Command(
    name = "send",
    description = "Send one message, or many from JSON Lines.",
    footer = {
      "  tiller send dispatch --key container-17 'pick up at 9'",
      "  tiller send dispatch --body-file order.bin --delay 5m -H trace=7f3a",
      "  tiller send billing --key customer-7 --idempotency-key invoice-4711 'EUR 90'",
      "  tiller send --topic container-events --key container-17 -H type=arrived 'Hamburg'",
      "  tiller send dispatch --jsonl orders.jsonl",
      "  tiller send --jsonl orders.jsonl --producer import-1 --first-sequence 1"
    })
public final class SendCommand extends ClientCommand {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "QUEUE",
      description = "The destination. With --jsonl, that of lines without a queue.")
  private @Nullable String queue;

  @Parameters(index = "1", arity = "0..1", paramLabel = "BODY", description = "The body as text.")
  private @Nullable String body;

  @Option(names = "--topic", description = "QUEUE is the name of a topic.")
  private boolean isTopic;

  @Option(
      names = {"-k", "--key"},
      preprocessor = AttachedValueParser.class,
      converter = AttachedValueParser.class,
      paramLabel = "KEY",
      description = "The ordering key. Default: none.")
  private @Nullable String key;

  @Option(
      names = {"-H", "--header"},
      paramLabel = "NAME=VALUE",
      description = "A header. Repeatable.")
  private List<String> headerArguments = new ArrayList<>();

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "Deliver the message only after this time.")
  private Duration delay = Duration.ZERO;

  @Option(
      names = "--idempotency-key",
      paramLabel = "TEXT",
      description =
          "Store nothing if the queue has recently had a message with this and the same --key.")
  private @Nullable String idempotencyKey;

  @Option(
      names = "--created-at",
      paramLabel = "TIME",
      description =
          "With --idempotency-key, a time that is equal in all repeats, such as 2027-01-09T12:00:00Z."
              + " A repeat after the queue's window is then refused instead of stored.")
  private @Nullable Instant createdAt;

  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "Expire the message if it waits longer than this for a worker.")
  private Duration ttl = Duration.ZERO;

  @Option(
      names = "--body-file",
      paramLabel = "FILE",
      description = "Read the body from a file; - is standard input.")
  private @Nullable Path bodyFile;

  @Option(
      names = "--jsonl",
      paramLabel = "FILE",
      description =
          "Send one message per line; - is standard input. A line is a JSON object with body or"
              + " body_base64, and optionally queue or topic, key, headers, delay_ms and ttl_ms.")
  private @Nullable Path jsonLinesFile;

  @Option(
      names = "--producer",
      paramLabel = "NAME",
      description = "Send as a named producer, which fences any running producer of that name.")
  private @Nullable String producerName;

  @Option(
      names = "--first-sequence",
      paramLabel = "N",
      description =
          "With --producer, number the messages from N, so that a rerun stores only those that are missing.")
  private @Nullable Long firstSequence;

  @Option(
      names = "--previous-epoch",
      paramLabel = "EPOCH",
      description =
          "With --producer, the epoch that an earlier run printed. Nothing is sent if the name was deleted since.")
  private long previousEpoch;

  private final SendTotals totals = new SendTotals();
  private long submittedCount;

  /** Opened for the first valid message, because opening a name fences its running producer. */
  private @Nullable Producer producer;

  @Override
  protected void runCommand(TillerClient client) throws IOException {
    checkArguments();
    if (idempotencyKey != null) {
      IdempotentReceipt receipt =
          client.sendIdempotent(createMessage(), idempotencyKey, createdAt).join();
      printResult(
          receipt,
          (receipt.duplicate() ? "Already saved as message " : "Saved as message ")
              + receipt.messageId()
              + ".");
      return;
    }
    QueueLookups lookups = new QueueLookups(client);
    if (jsonLinesFile != null && InputFiles.isRereadable(jsonLinesFile)) {
      validateLines(jsonLinesFile, lookups);
    }
    try {
      if (jsonLinesFile != null) {
        sendLines(client, jsonLinesFile, lookups);
      } else {
        totals.trackSend(submitMessage(client, createMessage(), lookups), 0);
      }
    } finally {
      if (producer != null) {
        producer.flush().join();
      }
      if (jsonLinesFile != null || totals.getCounts().saved() > 0) {
        printResult(totals.getCounts(), totals.getCounts().formatSentence());
      }
      if (jsonLinesFile != null && totals.getFirstFailure() != null) {
        printNotice(totals.describeLines());
      }
    }
    if (totals.getFirstFailure() != null) {
      throw new IllegalStateException(totals.getFirstFailure());
    }
  }

  private void checkArguments() {
    if (Stream.of(body, bodyFile, jsonLinesFile).filter(Objects::nonNull).count() != 1
        || (queue == null && jsonLinesFile == null)) {
      throw createUsageError("Give QUEUE and exactly one of BODY, --body-file and --jsonl");
    }
    if (jsonLinesFile != null
        && (key != null || !headerArguments.isEmpty() || !delay.isZero() || !ttl.isZero())) {
      throw createUsageError("With --jsonl, put --key, --header, --delay and --ttl into the lines");
    }
    if (idempotencyKey == null
        ? createdAt != null
        : jsonLinesFile != null || producerName != null) {
      throw createUsageError(
          "--created-at needs --idempotency-key, which excludes --jsonl and --producer");
    }
    if ((firstSequence != null || previousEpoch != 0) && producerName == null) {
      throw createUsageError("--first-sequence and --previous-epoch need --producer");
    }
    if (firstSequence != null && (firstSequence < 1 || firstSequence > Limits.MAX_SEQUENCE)) {
      throw createUsageError(
          "--first-sequence is %d but must be from 1 to %d"
              .formatted(firstSequence, Limits.MAX_SEQUENCE));
    }
  }

  private Producer openProducer(TillerClient client) {
    if (producerName == null) {
      return client.openProducer();
    }
    NamedProducer named = client.openProducer(producerName, previousEpoch);
    if (firstSequence != null && previousEpoch == 0) {
      printNotice("To repeat this command, add --previous-epoch " + named.getEpoch());
    }
    return named;
  }

  private Message createMessage() {
    byte[] content =
        bodyFile != null
            ? InputFiles.readBytes(bodyFile, Limits.MAX_BODY_BYTES)
            : Objects.requireNonNull(body).getBytes(UTF_8);
    String name = Objects.requireNonNull(queue);
    Message message =
        (isTopic ? Message.toTopic(name, key, content) : Message.of(name, key, content))
            .withHeaders(HeaderArguments.parseHeaders(headerArguments, this::createUsageError))
            .withDelay(delay)
            .withTtl(ttl);
    message.checkLimits();
    return message;
  }

  /** Reads the whole file first, so that an invalid line does not leave it partly sent. */
  private void validateLines(Path file, QueueLookups lookups) throws IOException {
    try (MessageReader reader = openReader(file)) {
      reader.readMessages(
          message -> {
            checkLimits(reader, message);
            lookups.prefetchDestination(message);
            reportProgress(() -> "Lines checked: " + reader.getLineNumber());
            return true;
          });
    }
  }

  private void sendLines(TillerClient client, Path file, QueueLookups lookups) throws IOException {
    SubmissionWindow window = new SubmissionWindow(getTimeout(), System::nanoTime);
    try (MessageReader reader = openReader(file)) {
      reader.readMessages(
          message -> {
            if (totals.getFirstFailure() == null) {
              checkLimits(reader, message);
              CompletableFuture<SendReceipt> send = submitMessage(client, message, lookups);
              totals.trackSend(send, reader.getLineNumber());
              window.trackSend(send, message).join();
              reportProgress(() -> totals.getCounts().formatSentence());
            }
            return totals.getFirstFailure() == null;
          });
    }
  }

  private static void checkLimits(MessageReader reader, Message message) {
    try {
      message.checkLimits();
    } catch (TillerException refusal) {
      throw reader.createError(refusal.getDetail());
    }
  }

  private MessageReader openReader(Path file) throws IOException {
    return new MessageReader(
        InputFiles.openStream(file), InputFiles.describeFile(file), queue, isTopic);
  }

  private CompletableFuture<SendReceipt> submitMessage(
      TillerClient client, Message message, QueueLookups lookups) {
    // An open named producer stops by itself. A numbered line may be a duplicate for a deleted
    // queue.
    if (producerName == null || (producer == null && firstSequence == null)) {
      Throwable failure = lookups.awaitFailure(message);
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
    }
    if (producer == null) {
      producer = openProducer(client);
    }
    long index = submittedCount++;
    return firstSequence != null && producer instanceof NamedProducer named
        ? named.send(firstSequence + index, message)
        : producer.send(message);
  }
}
