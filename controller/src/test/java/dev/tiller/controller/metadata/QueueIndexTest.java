package dev.tiller.controller.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QueueIndexTest {
  @Test
  void matchesHashMapAlthoughQueuesShareSlots() {
    Random random = new Random(1);
    QueueIndex index = new QueueIndex();
    Map<Integer, QueueDescriptor> expected = new HashMap<>();
    for (int step = 0; step < 5000; step++) {
      int queueId = RouteKeys.toQueueId(random.nextInt(1, 100));
      assertThat(index.findQueue(queueId)).isSameAs(expected.get(queueId));
      assertThat(index.findQueue(queueId | Integer.MIN_VALUE)).isNull();
      if (random.nextInt(4) == 0) {
        QueueDescriptor queue = QueueDescriptor.newBuilder().setQueueId(queueId).build();
        index.putQueue(queue);
        expected.put(queueId, queue);
      } else {
        index.removeQueue(queueId);
        expected.remove(queueId);
      }
    }
  }
}
