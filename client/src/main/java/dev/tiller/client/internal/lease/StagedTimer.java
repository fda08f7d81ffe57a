package dev.tiller.client.internal.lease;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.client.TimerChange;
import dev.tiller.client.internal.Errors;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.MessageOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A validated, immutable copy of a {@link TimerChange}. */
public record StagedTimer(long delayMs, MessageContent content, MessageOptions options) {
  /** Copies a change on the application's thread, or throws {@code TillerException}. */
  public static StagedTimer copyOf(TimerChange change) {
    byte[] body = change.body();
    ByteString bytes = body == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(body);
    long delayMs = TimeUnit.MILLISECONDS.convert(change.delay());
    Errors.throwIfRefused(Validation.checkName("timer", change.name()));
    Errors.throwIfRefused(Validation.checkContent(bytes.size(), 0, 0, 0, delayMs));
    return new StagedTimer(
        delayMs,
        MessageContent.encode(List.of(), bytes),
        MessageOptions.newBuilder()
            .setTimerName(change.name())
            .setCancelsTimer(body == null)
            .build());
  }

  /** Returns the output with which a commit of {@code lease} makes the change. */
  public MessageView toOutput(LeaseView lease) {
    return new MessageView(lease.routeKey(), delayMs, lease.key(), content, options);
  }
}
