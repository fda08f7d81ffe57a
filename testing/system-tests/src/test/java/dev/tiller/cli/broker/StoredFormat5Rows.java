package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.StoredFeatures.assertBodies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.TopicInfo;
import java.util.List;
import java.util.Properties;

/** Verifies the objects whose rows have the fields of feature level 5. */
final class StoredFormat5Rows {
  private StoredFormat5Rows() {}

  /** Without {@code areLeasesValid}, the leased message must be delivered again. */
  static void verifyRows(TillerClient client, Properties manifest, boolean areLeasesValid) {
    AdminClient admin = client.getAdminClient();
    LowLevelClient operations = client.getLowLevelClient();
    assertThat(admin.getClusterStatus(false).join().featureLevel()).isGreaterThanOrEqualTo(5);
    assertThat(admin.getTopicAdmin().getTopic("events").join().subscriptions())
        .map(TopicInfo.Subscription::queue)
        .containsExactly("all-events", "urgent-events");
    assertBodies(operations, "recreated");
    assertThat(operations.openProducer("reopened").join().nextSequence()).isEqualTo(2);

    // A worker waited for one output of this commit, so its key has an open pause of its TTLs.
    assertBodies(operations, "held", "held");
    assertBodies(operations, "blocked", "blocked");
    assertBodies(operations, "holding");

    // The SQS API has delayed these, and has purged and leased a message of the last queue.
    assertBodies(operations, "orders.fifo", "first", "second");
    if (areLeasesValid) {
      String lease = manifest.getProperty("invisible.lease");
      assertThat(operations.commit(lease, StateChange.KEEP, List.of()).join().duplicate())
          .isFalse();
      assertBodies(operations, "invisible");
    } else {
      assertBodies(operations, "invisible", "invisible");
    }
  }
}
