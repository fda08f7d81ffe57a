package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReadBufferAllocatorTest {
  @Test
  void readingContinuesAfterAFullBufferOnly() {
    RecvByteBufAllocator.ExtendedHandle handle = new ReadBufferAllocator().newHandle();
    handle.reset(new EmbeddedChannel().config());
    handle.attemptedBytesRead(handle.guess());

    handle.lastBytesRead(handle.guess());
    handle.incMessagesRead(1);
    assertThat(handle.continueReading()).isTrue();

    handle.lastBytesRead(1);
    handle.incMessagesRead(1);
    assertThat(handle.continueReading()).isFalse();
  }
}
