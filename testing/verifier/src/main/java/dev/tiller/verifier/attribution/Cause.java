package dev.tiller.verifier.attribution;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where a message waited. A location that does not apply or is unknown is null.
 *
 * @param stage the name of a segment or of a sampled stage
 * @param path the message's longest segment and the waits beneath it, with their durations
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Cause(
    String stage,
    @Nullable Integer shard,
    @Nullable Integer broker,
    @Nullable Integer part,
    String path) {
  /** Returns the stage and its location, such as {@code admission, shard 5, broker 2}. */
  public String formatLocation() {
    return stage
        + (shard == null ? "" : ", shard " + shard)
        + (broker == null ? "" : ", broker " + broker)
        + (part == null ? "" : ", part " + part);
  }

  static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
