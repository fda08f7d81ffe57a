package dev.tiller.queue.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WorkerLeaseIndexTest {
  @Test
  void listsTheLiveLeasesAfterRemovalsInAnyOrder() {
    Random random = new Random(1);
    QueueState queue = new QueueState(0, new KeyRange(0, 1), () -> 0);
    WorkerLeaseIndex index = new WorkerLeaseIndex();
    List<Lease> leases = new ArrayList<>();
    for (long token = 1; token <= 1000; token++) {
      long workerId = random.nextInt(3);
      if (random.nextInt(12) < leases.size()) {
        index.removeLease(leases.remove(random.nextInt(leases.size())));
      } else {
        KeyEntry entry = new KeyEntry(0, new byte[1], 1, queue);
        entry.lease = new Lease(token, 1, workerId, 0, "", 0, 1);
        leases.add(entry.lease);
        index.addKey(entry);
      }

      List<Lease> expected = leases.stream().filter(lease -> lease.workerId == workerId).toList();
      assertThat(index.listKeys(workerId, lease -> true))
          .map(KeyEntry::getLease)
          .isEqualTo(expected);
      assertThat(index.hasLeases(workerId)).isEqualTo(!expected.isEmpty());
      assertThat(index.findMinToken())
          .isEqualTo(leases.isEmpty() ? Long.MAX_VALUE : leases.get(0).firstToken);
    }
  }
}
