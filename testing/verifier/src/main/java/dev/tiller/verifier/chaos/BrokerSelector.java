package dev.tiller.verifier.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws the targets of faults. */
record BrokerSelector(List<ChaosBroker> brokers, Random random) {
  /** Returns one broker, a majority or all, in the ratio 3:1:1. */
  List<ChaosBroker> drawTargets() {
    List<ChaosBroker> shuffled = new ArrayList<>(brokers);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(
        0, drawElement(List.of(1, 1, 1, brokers.size() / 2 + 1, brokers.size())));
  }

  /** Returns a broker whose disk may be damaged. Undetected corruption counts as a bad disk. */
  ChaosBroker drawDiskTarget() {
    ChaosBroker drawn = drawElement(brokers);
    return brokers.stream().filter(ChaosBroker::isCorrupted).findFirst().orElse(drawn);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
