package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.localcluster.Ports;
import java.util.List;
import java.util.Set;
import org.elasticmq.NodeAddress;
import org.elasticmq.rest.sqs.SQSRestServer;
import org.elasticmq.rest.sqs.SQSRestServerBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.sqs.SqsClient;

/** Makes the same calls on Tiller and on ElasticMQ, an independent implementation of SQS. */
class ElasticMqComparisonTest {
  /** Tiller's results where ElasticMQ has others. The table in docs/sqs.md justifies each. */
  private static final List<String> DIFFERENCES =
      List.of(
          "late deletion: ReceiptHandleIsInvalid",
          "repeated deletion: succeeds",
          "messages of one group in a receive: 1",
          "same ID in another group: 3",
          "name reuse: QueueDeletedRecently",
          "deletion of a dead-letter queue: UnsupportedOperation",
          "attribute prefix: 2",
          "no entries: EmptyBatchRequest",
          // Both servers refuse the following calls.
          "change after deletion: MessageNotInflight",
          "empty body: MissingParameter",
          "control character: InvalidMessageContents",
          "refused entry: [invalid InvalidMessageContents true]",
          "invalid name: InvalidParameterValue",
          "FIFO without the suffix: InvalidParameterValue",
          "missing dead-letter queue: InvalidParameterValue",
          "above 1 MiB: InvalidParameterValue",
          "invalid number: InvalidParameterValue",
          "empty attribute: InvalidParameterValue",
          "11 attributes: InvalidParameterValue",
          "receive 11: InvalidParameterValue",
          "wait 21 s: InvalidParameterValue");

  private static final int PORT = Ports.reserveFreePair();
  private static final SQSRestServer ELASTIC_MQ =
      SQSRestServerBuilder.withInterface("127.0.0.1")
          .withPort(PORT)
          .withServerAddress(new NodeAddress("http", "127.0.0.1", PORT, ""))
          .start();

  static Set<String> listSequences() {
    return Sequences.BY_NAME.keySet();
  }

  @AfterAll
  static void stopElasticMq() {
    ELASTIC_MQ.stopAndWait();
  }

  @ParameterizedTest
  @MethodSource("listSequences")
  void sequenceHasTheSameResults(String name) {
    ELASTIC_MQ.waitUntilStarted();
    List<String> expected =
        runSequence(name, "http://127.0.0.1:" + PORT).stream()
            .map(ElasticMqComparisonTest::applyDifference)
            .toList();

    assertThat(runSequence(name, TestBrokers.getSharedEndpoint()))
        .isNotEmpty()
        .containsExactlyElementsOf(expected);
  }

  private static String applyDifference(String referenceLine) {
    String step = referenceLine.substring(0, referenceLine.indexOf(':') + 1);
    assertThat(DIFFERENCES).doesNotContain(referenceLine);
    return DIFFERENCES.stream()
        .filter(line -> line.startsWith(step))
        .findAny()
        .orElse(referenceLine);
  }

  private static List<String> runSequence(String name, String endpoint) {
    try (SqsClient sqs = TestBrokers.configureSdk(endpoint).build()) {
      Transcript transcript = new Transcript();
      Sequences.BY_NAME.get(name).accept(new Sequences(sqs, transcript));
      return transcript.getLines();
    }
  }
}
