package dev.tiller.sqs;

import static dev.tiller.sqs.RawCaller.callAction;
import static dev.tiller.sqs.RawCaller.formatDate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.sqs.RawCaller.Reply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.BatchRequestTooLongException;
import software.amazon.awssdk.services.sqs.model.QueueDeletedRecentlyException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

/** Unsupported, malformed and late requests are refused with their cause, and have no effect. */
class RefusalTest {
  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build();

  private final TestQueue queue = TestQueue.createStandard(sqs);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          AddPermission | 'Label': 'a' | UnsupportedOperation | AddPermission
          Teleport | 'Label': 'a' | InvalidAction | Teleport
          SendMessage | 'MessageBody': 'a', 'Priority': 1 | InvalidParameterValue | Priority
          SendMessage | 'MessageBody': 1 | InvalidParameterValue | MessageBody
          SendMessage | 'MessageBody': 'a', 'MessageBody': 'b' | InvalidParameterValue | MessageBody
          SendMessage | 'MessageBody': '\\ud800' | InvalidParameterValue | surrogate
          SendMessage | 'MessageBody': '\\uffff' | InvalidMessageContents | MessageBody
          SendMessage | 'MessageBody': 'a', 'DelaySeconds': 1.5 | InvalidParameterValue | DelaySeconds
          SendMessage | 'MessageBody': [[[[[[[[[[1]]]]]]]]]] | InvalidParameterValue | levels
          SendMessage | 'MessageBody': 'a', 'MessageGroupId': '' | InvalidParameterValue | MessageGroupId
          SendMessage | 'MessageBody': 'a', 'MessageAttributes': {'aws.x': {}} | InvalidParameterValue | aws.x
          SendMessage | 'MessageBody': 'a', 'MessageAttributes': {'b': {'DataType': 'Binary', 'BinaryValue': '*'}} | InvalidParameterValue | Base64
          SendMessageBatch | 'Entries': [{'Id': 'a', 'MessageBody': 'a'}, {'Id': '.'}] | InvalidBatchEntryId | Id
          SendMessageBatch | 'Entries': [null] | InvalidParameterValue | must be
          ReceiveMessage | 'AttributeNames': ['SenderId'] | InvalidAttributeName | SenderId
          GetQueueAttributes | 'AttributeNames': ['Colour'] | InvalidAttributeName | Colour
          SetQueueAttributes | 'Attributes': {'DelaySeconds': '5', 'Policy': '{}'} | InvalidAttributeValue | Policy
          SetQueueAttributes | 'Attributes': {'KmsMasterKeyId': 'k'} | InvalidAttributeValue | KmsMasterKeyId
          SetQueueAttributes | 'Attributes': {'SqsManagedSseEnabled': 'true'} | InvalidAttributeValue | SqsManagedSseEnabled
          SetQueueAttributes | 'Attributes': {'DeduplicationScope': 'queue'} | InvalidAttributeName | DeduplicationScope
          SetQueueAttributes | 'Attributes': {'RedrivePolicy': '{'} | InvalidAttributeValue | RedrivePolicy
          SetQueueAttributes | 'Attributes': {'VisibilityTimeout': '-1'} | InvalidAttributeValue | VisibilityTimeout
          TagQueue | 'Tags': {'': 'a'} | InvalidParameterValue | key
          """)
  void requestIsRefusedByName(String action, String fields, String errorType, String cause) {
    Map<String, String> attributes = queue.getAttributes();

    Reply reply = callQueueAction(action, ", " + fields, Instant.now());

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.getErrorType()).isEqualTo(errorType);
    assertThat(reply.getMessage()).contains(cause);
    assertThat(queue.getAttributes()).isEqualTo(attributes);
  }

  @Test
  void queryProtocolIsRefusedByName() {
    Reply reply = RawCaller.post(TestBrokers.getSharedEndpoint(), "Action=ListQueues");

    assertThat(reply.getErrorType()).isEqualTo("InvalidAction");
    assertThat(reply.getMessage()).contains("query protocol");
  }

  @Test
  void sizesAboveTheLimitsStoreNothing() {
    List<SendMessageBatchRequestEntry> entries =
        List.of("a", "b").stream()
            .map(
                id ->
                    SendMessageBatchRequestEntry.builder()
                        .id(id)
                        .messageBody("x".repeat(600_000))
                        .build())
            .toList();
    assertThatThrownBy(
            () -> sqs.sendMessageBatch(batch -> batch.queueUrl(queue.url()).entries(entries)))
        .isInstanceOf(BatchRequestTooLongException.class);
    String largeAttribute =
        ", 'MessageBody': 'a', 'MessageAttributes': {'a': {'DataType': 'String', 'StringValue': '%s'}}"
            .formatted("x".repeat(20_000));
    assertThat(callQueueAction("SendMessage", largeAttribute, Instant.now()).getMessage())
        .contains("attributes are too large");
    queue.setAttributes("MaximumMessageSize", "1024");
    assertThatThrownBy(() -> queue.sendMessage("x".repeat(1025)))
        .hasMessageContaining("MaximumMessageSize");

    assertThat(queue.getCounts()).containsExactly(0, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DeleteQueue", "PurgeQueue", "SetQueueAttributes"})
  void lateOrUndatedDestructiveRequestHasNoEffect(String action) {
    String fields = action.startsWith("Set") ? ", 'Attributes': {'DelaySeconds': '5'}" : "";
    queue.sendMessage("a");
    Map<String, String> attributes = queue.getAttributes();
    Instant createdAt = Instant.ofEpochSecond(Long.parseLong(attributes.get("CreatedTimestamp")));

    Reply beforeCreation = callQueueAction(action, fields, createdAt.minusSeconds(20));
    Reply tooOld = callQueueAction(action, fields, Instant.now().minusSeconds(61));
    Reply undated = callAction(action, "{'QueueUrl': '%s'%s}".formatted(queue.url(), fields));

    assertThat(List.of(beforeCreation, tooOld, undated))
        .map(Reply::getErrorType)
        .containsExactly("RequestExpired", "RequestExpired", "MissingParameter");
    assertThat(tooOld.getMessage()).contains("from the broker's time");
    assertThat(queue.getAttributes()).isEqualTo(attributes);
  }

  @Test
  void sendThatCouldOutliveItsRecordIsRefused() {
    Reply reply =
        callQueueAction("SendMessage", ", 'MessageBody': 'a'", Instant.now().minusSeconds(310));

    assertThat(reply.getErrorType()).isEqualTo("RequestExpired");
    assertThat(queue.getCounts()).containsExactly(0, 0, 0);
  }

  @Test
  void deletedNameCannotBeReusedAtOnce() {
    sqs.deleteQueue(request -> request.queueUrl(queue.url()));

    assertThatThrownBy(() -> TestQueue.createQueue(sqs, queue.name(), Map.of()))
        .isInstanceOf(QueueDeletedRecentlyException.class);
  }

  @Test
  void clusterThatIsNotFinalizedRefusesEveryAction() {
    LocalCluster.Builder builder =
        LocalCluster.builder(1)
            .configureBrokers(broker -> broker.putSetting("control.initial-feature-level", "3"));
    try (LocalCluster cluster = TestBrokers.startCluster(builder);
        SqsClient early = TestBrokers.configureSdk(cluster.getBroker(0).getHttpUrl()).build()) {
      assertThatThrownBy(early::listQueues).hasMessageContaining("tiller cluster upgrade");
    }
  }

  private Reply callQueueAction(String action, String fields, Instant date) {
    return callAction(
        action,
        "{'QueueUrl': '%s'%s}".formatted(queue.url(), fields),
        "X-Amz-Date",
        formatDate(date));
  }
}
