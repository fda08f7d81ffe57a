package dev.tiller.junit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class EmbeddedBrokerTest {
  @Test
  void closeOnAnInterruptedThreadDeletesTheDataAndKeepsTheStatus() throws IOException {
    EmbeddedBroker broker = EmbeddedBroker.start();
    boolean interrupted;

    Thread.currentThread().interrupt();
    try {
      broker.close();
    } finally {
      interrupted = Thread.interrupted();
    }

    assertThat(interrupted).isTrue();
    assertThat(broker.getDataDirectory()).doesNotExist();
  }
}
