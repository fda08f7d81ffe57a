package dev.tiller.controller.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueSettings;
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
      assertThat(index.isDeadLetterQueue(queueId))
          .isEqualTo(
              expected.values().stream()
                  .anyMatch(queue -> queue.getSettings().getDeadLetterQueueId() == queueId));
      if (random.nextInt(4) == 0) {
        QueueSettings.Builder settings =
            QueueSettings.newBuilder()
                .setDeadLetterQueueId(RouteKeys.toQueueId(random.nextInt(100)));
        QueueDescriptor queue =
            QueueDescriptor.newBuilder().setQueueId(queueId).setSettings(settings).build();
        index.putQueue(queue);
        expected.put(queueId, queue);
      } else {
        index.removeQueue(queueId);
        expected.remove(queueId);
      }
    }
  }
}
