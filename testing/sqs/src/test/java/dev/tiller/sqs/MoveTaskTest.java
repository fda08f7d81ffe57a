package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.ListMessageMoveTasksResultEntry;
import software.amazon.awssdk.services.sqs.model.ResourceNotFoundException;

class MoveTaskTest {
  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build();

  @AutoClose
  private final SqsClient otherBroker =
      TestBrokers.configureSdk(TestBrokers.getSharedCluster().getBroker(1).getHttpUrl()).build();

  private final TestQueue source = TestQueue.createStandard(sqs);
  private final TestQueue target = TestQueue.createStandard(sqs);
  private final String sourceArn = source.getArn();

  @Test
  void anotherBrokerListsAndCancelsARunningTask() {
    IntStream.range(0, 100).forEach(index -> source.sendMessage("m" + index));
    String handle =
        sqs.startMessageMoveTask(
                start ->
                    start
                        .sourceArn(sourceArn)
                        .destinationArn(target.getArn())
                        .maxNumberOfMessagesPerSecond(1))
            .taskHandle();
    await().atMost(Duration.ofSeconds(60)).until(() -> target.getCounts().get(0) > 0);
    assertThat(awaitStatus("RUNNING").taskHandle()).isEqualTo(handle);
    assertThatThrownBy(() -> otherBroker.startMessageMoveTask(start -> start.sourceArn(sourceArn)))
        .hasMessageContaining("active move task");

    otherBroker.cancelMessageMoveTask(cancel -> cancel.taskHandle(handle));

    int movedCount = awaitStatus("CANCELLED").approximateNumberOfMessagesMoved().intValue();
    assertThat(target.getCounts()).containsExactly(movedCount, 0, 0);
    assertThat(source.getCounts()).containsExactly(100 - movedCount, 0, 0);
  }

  @Test
  void repeatedStartIsOneTaskThatMovesEachMessageOnce() {
    IntStream.range(0, 30).forEach(index -> source.sendMessage("m" + index));
    String body =
        "{'SourceArn': '%s', 'DestinationArn': '%s', 'MaxNumberOfMessagesPerSecond': 20}"
            .formatted(sourceArn, target.getArn());
    String[] header = {"amz-sdk-invocation-id", UUID.randomUUID().toString()};

    assertThat(RawCaller.callAction("StartMessageMoveTask", body, header))
        .isEqualTo(RawCaller.callAction("StartMessageMoveTask", body, header));

    assertThat(awaitStatus("COMPLETED").approximateNumberOfMessagesToMove()).isEqualTo(30);
    assertThat(target.getCounts()).containsExactly(30, 0, 0);
    assertThat(source.getCounts()).containsExactly(0, 0, 0);
  }

  @Test
  void taskThatLeavesMessagesBehindFails() {
    source.sendMessage("sent directly, so it has no source queue");

    sqs.startMessageMoveTask(start -> start.sourceArn(sourceArn));

    assertThat(awaitStatus("FAILED").failureReason()).startsWith("1 messages were not moved");
    assertThat(source.getCounts()).containsExactly(1, 0, 0);
  }

  @Test
  void repeatedStartKeepsTheCountOfMessagesLeftBehind() {
    TestQueue origin =
        TestQueue.createStandard(sqs, "RedrivePolicy", source.formatRedrivePolicy(1));
    for (int index = 0; index < 4; index++) {
      origin.sendMessage("fails");
      origin.changeVisibility(origin.awaitMessage().receiptHandle(), 0);
    }
    // These have no source queue, and their random keys spread them among the dead letters.
    IntStream.range(0, 20).forEach(index -> source.sendMessage("direct"));
    await().atMost(Duration.ofSeconds(60)).until(() -> source.getCounts().get(0) == 24);
    String body = "{'SourceArn': '%s', 'MaxNumberOfMessagesPerSecond': 1}".formatted(sourceArn);
    String[] header = {"amz-sdk-invocation-id", UUID.randomUUID().toString()};
    RawCaller.callAction("StartMessageMoveTask", body, header);
    await().atMost(Duration.ofSeconds(60)).until(() -> origin.getCounts().get(0) >= 2);

    RawCaller.callAction("StartMessageMoveTask", body, header);

    assertThat(awaitStatus("FAILED").failureReason()).matches("2[01] messages were not moved.*");
  }

  @Test
  void missingQueueOrTaskIsNotFound() {
    assertThatThrownBy(
            () ->
                sqs.startMessageMoveTask(
                    start -> start.sourceArn(sourceArn).destinationArn(sourceArn + "x")))
        .isInstanceOf(ResourceNotFoundException.class);
    assertThatThrownBy(
            () -> sqs.cancelMessageMoveTask(cancel -> cancel.taskHandle("1:" + source.name())))
        .isInstanceOf(ResourceNotFoundException.class);
  }

  private ListMessageMoveTasksResultEntry awaitStatus(String status) {
    List<ListMessageMoveTasksResultEntry> tasks =
        await()
            .atMost(Duration.ofSeconds(60))
            .until(
                () ->
                    otherBroker
                        .listMessageMoveTasks(list -> list.sourceArn(sourceArn).maxResults(10))
                        .results(),
                results -> results.get(0).status().equals(status));
    assertThat(tasks).hasSize(1);
    return tasks.get(0);
  }
}
