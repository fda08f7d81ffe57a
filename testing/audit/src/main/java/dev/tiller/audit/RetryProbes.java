package dev.tiller.audit;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.List;

/** Sequential probes of late and repeated requests. The cluster must be healthy. */
final class RetryProbes {
  private static final String INPUT = "probe-input";
  private static final String DELETED = "probe-deleted";
  private static final String PRODUCER = "probe";

  private RetryProbes() {}

  static void runProbes(String bootstrap, History history) {
    try (TillerClient client = TillerClient.connect(bootstrap)) {
      AdminClient admin = client.getAdminClient();
      LowLevelClient operations = client.getLowLevelClient();
      admin.createQueue(INPUT, QueueOptions.DEFAULT).join();
      admin.createQueue(DELETED, QueueOptions.DEFAULT).join();
      long epoch = operations.openProducer(PRODUCER).join().epoch();
      List<Message> outputs = List.of(Requests.createMessage(DELETED + "/0", "output"));
      List<Message> batch = List.of(Requests.createMessage(INPUT + "/0", "input"), outputs.get(0));
      operations.send(PRODUCER, epoch, 1, batch).join();

      String expired = Requests.receiveMessage(operations, INPUT, Duration.ofMillis(100)).lease();
      Requests.sleepMs(1000);
      history.addProbe(
          Promise.P3_STALE_LEASE,
          "commit after expiry, with no newer lease",
          History.EXPIRED,
          Requests.awaitReply(operations.commit(expired, StateChange.KEEP, outputs)).outcome());

      String lease = Requests.receiveMessage(operations, INPUT, Duration.ZERO).lease();
      operations.commit(lease, StateChange.KEEP, outputs).join();
      admin.deleteQueue(DELETED).join();
      history.addProbe(
          Promise.P6_REPEATED_COMMIT,
          "repeated commit after deletion of its output queue",
          History.DUPLICATE,
          Requests.awaitReply(operations.commit(lease, StateChange.KEEP, outputs)).outcome());
      history.addProbe(
          Promise.P2_RESEND_IS_DUPLICATE,
          "resend of a saved batch after deletion of one of its queues",
          History.DUPLICATE,
          Requests.awaitReply(operations.send(PRODUCER, epoch, 1, batch)).outcome());
    }
  }
}
