package dev.tiller.verifier.recording;

import dev.tiller.protocol.wire.Wait;
import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.recording.RecordedEvent.ClientWaited;
import dev.tiller.verifier.recording.RecordedEvent.CommitCompleted;
import dev.tiller.verifier.recording.RecordedEvent.CommitInvoked;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import dev.tiller.verifier.recording.RecordedEvent.FinalState;
import dev.tiller.verifier.recording.RecordedEvent.ResendUndetected;
import dev.tiller.verifier.recording.RecordedEvent.SendCompleted;
import dev.tiller.verifier.recording.RecordedEvent.SendInvoked;
import dev.tiller.verifier.recording.RecordedEvent.Traced;
import dev.tiller.verifier.verification.Item;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes an event as a type byte followed by its components. */
final class EventCodec {
  private static final byte SEND_INVOKED = 1;
  private static final byte SEND_COMPLETED = 2;
  private static final byte RESEND_UNDETECTED = 3;
  private static final byte DELIVERED = 4;
  private static final byte COMMIT_INVOKED = 5;
  private static final byte COMMIT_COMPLETED = 6;
  private static final byte FINAL_STATE = 7;
  private static final byte TRACED = 8;
  private static final byte CLIENT_WAITED = 9;
  private static final List<Answer> ANSWERS = List.of(Answer.values());

  private EventCodec() {}

  static void encodeEvent(RecordedEvent event, ByteBuffer out) {
    if (event instanceof SendInvoked send) {
      encodeItem(send.message(), out.put(SEND_INVOKED).putLong(send.sessionId()));
    } else if (event instanceof SendCompleted send) {
      encodeAnswer(send.answer(), out.put(SEND_COMPLETED).putLong(send.messageId()));
    } else if (event instanceof ResendUndetected resend) {
      out.put(RESEND_UNDETECTED).putLong(resend.messageId());
    } else if (event instanceof Delivered delivery) {
      encodeItem(delivery.message(), out.put(DELIVERED).putLong(delivery.deliveryId()));
      out.putLong(delivery.fencingToken()).putLong(delivery.stateId());
      out.putLong(delivery.scheduledUs()).putLong(delivery.committableUs());
    } else if (event instanceof CommitInvoked commit) {
      out.put(COMMIT_INVOKED).putLong(commit.deliveryId()).putInt(commit.outputs().size());
      commit.outputs().forEach(output -> encodeItem(output, out));
    } else if (event instanceof CommitCompleted commit) {
      encodeAnswer(commit.answer(), out.put(COMMIT_COMPLETED).putLong(commit.deliveryId()));
    } else if (event instanceof FinalState state) {
      out.put(FINAL_STATE).putLong(state.address()).putLong(state.stateId());
    } else if (event instanceof Traced traced) {
      traced.trace().writeTo(out.put(TRACED).putLong(traced.deliveryId()));
    } else if (event instanceof ClientWaited waited) {
      encodeWait(
          waited.sample(),
          out.put(CLIENT_WAITED).putInt(waited.partIndex()).putLong(waited.timeMs()));
    }
  }

  static RecordedEvent decodeEvent(ByteBuffer in) {
    byte type = in.get();
    return switch (type) {
      case SEND_INVOKED -> new SendInvoked(in.getLong(), decodeItem(in));
      case SEND_COMPLETED -> new SendCompleted(in.getLong(), ANSWERS.get(in.get()));
      case RESEND_UNDETECTED -> new ResendUndetected(in.getLong());
      case DELIVERED ->
          new Delivered(
              in.getLong(), decodeItem(in), in.getLong(), in.getLong(), in.getLong(), in.getLong());
      case COMMIT_INVOKED -> new CommitInvoked(in.getLong(), decodeItems(in));
      case COMMIT_COMPLETED -> new CommitCompleted(in.getLong(), ANSWERS.get(in.get()));
      case FINAL_STATE -> new FinalState(in.getLong(), in.getLong());
      case TRACED -> new Traced(in.getLong(), DeliveryTrace.readFrom(in));
      case CLIENT_WAITED -> new ClientWaited(in.getInt(), in.getLong(), decodeWait(in));
      default -> throw new IllegalArgumentException("unknown history event type " + type);
    };
  }

  private static void encodeWait(Wait wait, ByteBuffer out) {
    out.putInt(wait.getStageValue()).putInt(wait.getShardId());
    out.putInt(wait.getTargetId()).putLong(wait.getDurationMs());
  }

  private static Wait decodeWait(ByteBuffer in) {
    return Wait.newBuilder()
        .setStageValue(in.getInt())
        .setShardId(in.getInt())
        .setTargetId(in.getInt())
        .setDurationMs(in.getLong())
        .build();
  }

  private static void encodeAnswer(Answer answer, ByteBuffer out) {
    out.put((byte) ANSWERS.indexOf(answer));
  }

  private static void encodeItem(Item item, ByteBuffer out) {
    out.putLong(item.address()).putLong(item.number()).putLong(item.checksum());
  }

  private static Item decodeItem(ByteBuffer in) {
    return new Item(in.getLong(), in.getLong(), in.getLong());
  }

  private static List<Item> decodeItems(ByteBuffer in) {
    List<Item> items = new ArrayList<>();
    for (int remainingCount = in.getInt(); remainingCount > 0; remainingCount--) {
      items.add(decodeItem(in));
    }
    return items;
  }
}
