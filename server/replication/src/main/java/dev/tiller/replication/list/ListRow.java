package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of a list, which has either its value or a reference to it. */
public record ListRow(
    long position, @Nullable ByteString value, @Nullable ValueReference reference) {
  public int getValueBytes() {
    return value != null ? value.size() : Objects.requireNonNull(reference).range().length();
  }
}
