package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FrameSpacing;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.packed.FrameBatcher;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.wire.CommitResult;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameBatcherTest {
  private static final Response COMMITTED =
      Response.newBuilder().setCommit(CommitResult.getDefaultInstance()).build();

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<ByteString> frames = new ArrayList<>();
  private FrameBatcher batcher =
      new FrameBatcher(loop, new FrameSpacing(10, 32), this::recordFrame);
  private int requestCount;

  @Test
  void fastRequestsGetOneFramePerIteration() {
    recordLatencies(COMMITTED, 10);
    addRequestEachMs(20);
    assertThat(frames).hasSize(20);
  }

  @Test
  void slowRequestsShareFramesInOrder() {
    recordLatencies(COMMITTED, 42);
    addRequestEachMs(64);
    assertThat(listRequestIds()).extracting(List::size).containsExactly(1, 15, 16, 16, 16);
    assertThat(listRequestIds().stream().flatMap(List::stream)).isSorted();
  }

  @Test
  void responsesAdoptTheIntervalOfRequestsUpToTheCap() {
    batcher.adoptInterval(255);
    addRequestEachMs(64);
    assertThat(listRequestIds()).extracting(List::size).containsExactly(1, 31, 32);
  }

  @Test
  void intervalIsCapped() {
    recordLatencies(COMMITTED, 60_000);
    addRequestEachMs(2);
    loop.advanceMs(29);
    assertThat(frames).hasSize(1);
    loop.advanceMs(1);
    assertThat(frames).hasSize(2);
  }

  @Test
  void firstFrameAfterPauseAndEfficientFrameDoNotWait() {
    recordLatencies(COMMITTED, 100);
    addRequests(1);
    addRequests(1);
    addRequests(40);
    loop.advanceMs(32);
    addRequests(1);
    assertThat(listRequestIds()).extracting(List::size).containsExactly(1, 41, 1);
  }

  @Test
  void answerToLargeRequestDoesNotWait() {
    recordLatencies(COMMITTED, 100);
    addRequests(1);
    batcher.addResponse(2, COMMITTED, 32 << 10);
    loop.runUntilIdle();
    assertThat(frames).hasSize(2);
  }

  @Test
  void slowMinorityAndSubscriptionsCauseNoSpacing() {
    recordLatencies(COMMITTED, 2, 2, 5000);
    recordLatencies(Responses.EMPTY, 5000);
    addRequestEachMs(20);
    assertThat(frames).hasSize(20);
  }

  @Test
  void spacingEndsWhenLatencyFalls() {
    recordLatencies(COMMITTED, 60_000);
    recordLatencies(COMMITTED, 5);
    addRequestEachMs(20);
    assertThat(frames).hasSize(20);
  }

  @Test
  void spacingEndsWhenOnlyUnmeasuredRequestsRemain() {
    recordLatencies(COMMITTED, 100);
    addRequestEachMs(3000);
    frames.clear();

    addRequestEachMs(20);

    assertThat(frames).hasSize(20);
  }

  @Test
  void disabledSpacingIgnoresLatency() {
    batcher = new FrameBatcher(loop, FrameSpacing.DISABLED, this::recordFrame);
    recordLatencies(COMMITTED, 100);
    addRequestEachMs(20);
    assertThat(frames).hasSize(20);
  }

  @Test
  void intervalNearPingIntervalIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new FrameSpacing(10, 101))
        .withMessageContaining("maxIntervalMs (101)");
  }

  private void recordLatencies(Response response, long... latenciesMs) {
    for (int index = 0; index < 60; index++) {
      long latencyNanos = latenciesMs[index % latenciesMs.length] * 1_000_000;
      batcher.recordResponse(response, loop.getMonotonicNanos() - latencyNanos);
    }
  }

  private void addRequestEachMs(int durationMs) {
    for (int index = 0; index < durationMs; index++) {
      addRequests(1);
      loop.advanceMs(1);
    }
  }

  private void addRequests(int count) {
    for (int index = 0; index < count; index++) {
      batcher.addRequest(++requestCount, 0, ProtobufRequest.of(Request.newBuilder()));
    }
    loop.runUntilIdle();
  }

  private void recordFrame(SharedBuffer frame) {
    frames.add(frame.copyToByteString());
  }

  private List<List<Long>> listRequestIds() {
    return frames.stream().map(FrameBatcherTest::decodeRequestIds).toList();
  }

  private static List<Long> decodeRequestIds(ByteString frame) {
    List<Long> requestIds = new ArrayList<>();
    for (RequestReader reader = new RequestReader(SharedBuffer.copyOf(frame));
        reader.readHeader(); ) {
      requestIds.add(reader.getRequestId());
    }
    return requestIds;
  }
}
