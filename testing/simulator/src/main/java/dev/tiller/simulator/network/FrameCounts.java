package dev.tiller.simulator.network;

import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Counts frames by link, such as {@code client requests}, and by content, such as {@code client
 * requests: commit}. A frame is divided equally among its requests or responses.
 */
public final class FrameCounts {
  private final Predicate<String> isBrokerHost;
  private final Map<String, Double> counts = new TreeMap<>();

  public FrameCounts(Predicate<String> isBrokerHost) {
    this.isBrokerHost = isBrokerHost;
  }

  /** Returns the counts that have risen since {@code start}, a result of this method for none. */
  public Map<String, Double> computeIncreases(Map<String, Double> start) {
    Map<String, Double> increases = new TreeMap<>(counts);
    increases.replaceAll((name, count) -> count - start.getOrDefault(name, 0.0));
    increases.values().removeIf(increase -> increase == 0);
    return increases;
  }

  void countFrame(String sourceHost, String targetHost, SentFrame frame) {
    String link = frame.kind().name().toLowerCase(Locale.ROOT);
    link =
        (isBrokerHost.test(sourceHost) && isBrokerHost.test(targetHost) ? "broker " : "client ")
            + link;
    counts.merge(link, 1.0, Double::sum);
    List<String> kinds = listKinds(frame);
    for (String kind : kinds) {
      counts.merge(link + ": " + kind.toLowerCase(Locale.ROOT), 1.0 / kinds.size(), Double::sum);
    }
  }

  private static List<String> listKinds(SentFrame frame) {
    List<String> kinds = new ArrayList<>();
    for (Object item : frame.decodeItems()) {
      if (item instanceof ProtobufRequest protobuf) {
        kinds.add(protobuf.request().getBodyCase().name());
      } else if (item instanceof RequestBody body) {
        kinds.add(body.getType().name());
      } else if (item instanceof Response response) {
        kinds.add(response.getBodyCase().name());
      } else if (item instanceof SubscriptionStatus) {
        kinds.add("subscription_status");
      } else if (item instanceof GrantView) {
        kinds.set(kinds.size() - 1, "grants");
      }
    }
    return kinds;
  }
}
