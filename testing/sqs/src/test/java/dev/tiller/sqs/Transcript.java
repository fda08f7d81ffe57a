package dev.tiller.sqs;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** The results of a sequence of calls, without the IDs and times that a server chooses. */
final class Transcript {
  private static final List<String> COMPARED_ATTRIBUTES =
      List.of(
          "ApproximateReceiveCount", "MessageGroupId", "MessageDeduplicationId", "AWSTraceHeader");

  private final List<String> lines = new ArrayList<>();

  List<String> getLines() {
    return lines;
  }

  /** Records the value that {@code call} returns, or its error code. */
  void recordValue(String step, Supplier<Object> call) {
    try {
      lines.add(step + ": " + formatValue(call.get()));
    } catch (SqsException error) {
      // ElasticMQ does not send the codes of the XML protocol, which replace the error's type.
      String type = error.getClass().getSimpleName().replace("Exception", "");
      lines.add(step + ": " + (type.equals("Sqs") ? error.awsErrorDetails().errorCode() : type));
    }
  }

  /** Records whether {@code call} succeeds, or its error code. */
  void recordOutcome(String step, Runnable call) {
    recordValue(
        step,
        () -> {
          call.run();
          return "succeeds";
        });
  }

  private static String formatValue(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Transcript::formatValue).toList().toString();
    }
    if (value instanceof Map<?, ?> map) {
      return new TreeMap<>(map).toString();
    }
    if (value instanceof Message message) {
      Map<String, String> attributes = new TreeMap<>(message.attributesAsStrings());
      attributes.keySet().retainAll(COMPARED_ATTRIBUTES);
      return String.join(
          " ",
          message.body(),
          message.md5OfBody(),
          message.md5OfMessageAttributes(),
          formatValue(message.messageAttributes()),
          attributes.toString());
    }
    return String.valueOf(value);
  }
}
