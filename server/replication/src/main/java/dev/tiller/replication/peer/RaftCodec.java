package dev.tiller.replication.peer;

import com.google.protobuf.MessageLite;
import dev.tiller.raft.Barrier;
import dev.tiller.raft.Entry;
import dev.tiller.raft.Membership;
import dev.tiller.raft.ProcessClaim;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.HistoryConflict;
import dev.tiller.raft.RaftMessage.TimeoutNow;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.raft.Verification;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.FrameParts;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a {@link RaftMessage} as its fields in order, with a type before the body. Incarnations
 * and process IDs take 8 bytes, flags and enums one, and other numbers are varints. An entry omits
 * the index and previous term that its position implies.
 */
final class RaftCodec {
  private static final int APPEND_REQUEST = 0;
  private static final int APPEND_RESPONSE = 1;
  private static final int VOTE_REQUEST = 2;
  private static final int VOTE_RESPONSE = 3;
  private static final int TIMEOUT_NOW = 4;
  private static final int HISTORY_CONFLICT = 5;

  private static final List<Boolean> FLAGS = List.of(false, true);
  private static final List<Entry.Kind> ENTRY_KINDS = List.of(Entry.Kind.values());
  private static final List<Verification> VERIFICATIONS =
      List.of(Verification.UNVERIFIED, Verification.EMPTY, Verification.VERIFIED);

  private RaftCodec() {}

  static void writeMessage(FrameParts frame, RaftMessage message) {
    BufferWriter writer = frame.getWriter();
    writer.writeVarint(message.senderId());
    writer.writeVarlong(message.term());
    writer.writeLong(message.incarnation());
    writer.writeByte(message.verification().getNumber());
    writer.writeLong(message.claim().processId());
    writer.writeVarlong(message.claim().barrierIndex());
    writer.writeVarlong(message.claim().vouchedTerm());
    RaftMessage.Body body = message.body();
    if (body instanceof AppendRequest request) {
      writer.writeByte(APPEND_REQUEST);
      writeAppendRequest(frame, request);
    } else if (body instanceof AppendResponse response) {
      writer.writeByte(APPEND_RESPONSE);
      writer.writeVarlong(response.acceptedIndex());
      writer.writeVarlong(response.durableIndex());
      writer.writeVarlong(response.rejectedIndex());
      writer.writeVarlong(response.hintIndex());
      writer.writeVarlong(response.hintTerm());
    } else if (body instanceof VoteRequest request) {
      writer.writeByte(VOTE_REQUEST);
      writer.writeByte(request.preVote() ? 1 : 0);
      writer.writeVarlong(request.lastIndex());
      writer.writeVarlong(request.lastTerm());
      writer.writeVarlong(request.commitIndex());
    } else if (body instanceof VoteResponse response) {
      writer.writeByte(VOTE_RESPONSE);
      writer.writeByte(response.preVote() ? 1 : 0);
      writer.writeByte(response.granted() ? 1 : 0);
      writer.writeVarlong(response.candidateTerm());
      writer.writeLong(response.candidateIncarnation());
    } else if (body instanceof TimeoutNow) {
      writer.writeByte(TIMEOUT_NOW);
    } else if (body instanceof HistoryConflict) {
      writer.writeByte(HISTORY_CONFLICT);
    } else {
      throw new IllegalArgumentException("body has no encoding: " + body);
    }
  }

  static RaftMessage readMessage(BufferReader reader) {
    return new RaftMessage(
        reader.readVarint(),
        reader.readVarlong(),
        reader.readLong(),
        reader.readElement(VERIFICATIONS),
        new ProcessClaim(reader.readLong(), reader.readVarlong(), reader.readVarlong()),
        readBody(reader));
  }

  private static RaftMessage.Body readBody(BufferReader reader) {
    int type = reader.readUnsignedByte();
    return switch (type) {
      case APPEND_REQUEST -> readAppendRequest(reader);
      case APPEND_RESPONSE ->
          new AppendResponse(
              reader.readVarlong(),
              reader.readVarlong(),
              reader.readVarlong(),
              reader.readVarlong(),
              reader.readVarlong());
      case VOTE_REQUEST ->
          new VoteRequest(
              reader.readElement(FLAGS),
              reader.readVarlong(),
              reader.readVarlong(),
              reader.readVarlong());
      case VOTE_RESPONSE ->
          new VoteResponse(
              reader.readElement(FLAGS),
              reader.readElement(FLAGS),
              reader.readVarlong(),
              reader.readLong());
      case TIMEOUT_NOW -> new TimeoutNow();
      case HISTORY_CONFLICT -> new HistoryConflict();
      default -> throw new MalformedBufferException("unknown Raft message type " + type);
    };
  }

  private static void writeAppendRequest(FrameParts frame, AppendRequest request) {
    BufferWriter writer = frame.getWriter();
    writer.writeVarlong(request.previousIndex());
    writer.writeVarlong(request.previousTerm());
    writer.writeVarint(request.entries().size());
    for (int index = 0; index < request.entries().size(); index++) {
      Entry entry = request.entries().get(index);
      writer.writeVarlong(entry.term());
      writer.writeByte(ENTRY_KINDS.indexOf(entry.kind()));
      if (entry.hasPayload()) {
        writer.writeVarint(entry.payload().getLength());
        frame.appendBuffer(entry.payload());
        writer.writeVarlong(entry.requiredIndex());
      } else if (entry.hasMembership()) {
        writeDelimited(writer, entry.membership());
      } else if (entry.hasBarrier()) {
        writeDelimited(writer, entry.barrier());
      }
    }
    writer.writeVarlong(request.commitIndex());
    writer.writeLong(request.verifiedIncarnation());
    writer.writeVarlong(request.verifiedIndex());
    SnapshotMetadata committedState = request.committedState();
    writer.writeByte(committedState == null ? 0 : 1);
    if (committedState != null) {
      writeDelimited(writer, committedState);
    }
  }

  private static void writeDelimited(BufferWriter writer, MessageLite message) {
    writer.writeVarint(message.getSerializedSize());
    writer.writeMessage(message);
  }

  private static AppendRequest readAppendRequest(BufferReader reader) {
    long previousIndex = reader.readVarlong();
    long previousTerm = reader.readVarlong();
    int entryCount = reader.readVarint();
    List<Entry> entries = entryCount == 0 ? List.of() : new ArrayList<>(1);
    long lastTerm = previousTerm;
    while (entries.size() < entryCount) {
      Entry entry = new Entry(previousIndex + 1 + entries.size(), reader.readVarlong(), lastTerm);
      lastTerm = entry.term();
      entries.add(
          switch (reader.readElement(ENTRY_KINDS)) {
            case NO_OP -> entry;
            case PAYLOAD ->
                entry.withPayload(reader.readSlice(reader.readVarint()), reader.readVarlong());
            case MEMBERSHIP ->
                entry.withMembership(reader.readMessage(Membership.parser(), reader.readVarint()));
            case BARRIER ->
                entry.withBarrier(reader.readMessage(Barrier.parser(), reader.readVarint()));
          });
    }
    return new AppendRequest(
        previousIndex,
        previousTerm,
        entries,
        reader.readVarlong(),
        reader.readLong(),
        reader.readVarlong(),
        reader.readElement(FLAGS)
            ? reader.readMessage(SnapshotMetadata.parser(), reader.readVarint())
            : null);
  }
}
