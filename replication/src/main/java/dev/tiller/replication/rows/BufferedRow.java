package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A row's newest state, which overrides the checkpoint store.
 *
 * @param value null if the row was deleted
 */
public record BufferedRow(@Nullable ByteString value) {}
