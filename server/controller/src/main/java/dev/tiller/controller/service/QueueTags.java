package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Changes the tags of a queue. */
final class QueueTags {
  private QueueTags() {}

  /** Returns the tags after {@code changes} in order of key, or throws the refusal. */
  static List<Tag> mergeTags(List<Tag> current, QueueChanges changes) {
    Map<String, Tag> tags = new TreeMap<>();
    current.forEach(tag -> tags.put(tag.getKey(), tag));
    changes.getRemovedTagKeysList().forEach(tags::remove);
    for (Tag tag : changes.getTagsList()) {
      checkRange("the length of a tag's key", tag.getKey().length(), 1, Limits.MAX_TAG_KEY_LENGTH);
      checkRange(
          "the length of a tag's value", tag.getValue().length(), 0, Limits.MAX_TAG_VALUE_LENGTH);
      tags.put(tag.getKey(), tag);
    }
    List<Tag> merged = List.copyOf(tags.values());
    checkRange("the number of tags", merged.size(), 0, Limits.MAX_TAG_COUNT);
    checkRange("the size of all tags in bytes", countBytes(merged), 0, Limits.MAX_TAG_BYTES);
    return merged;
  }

  static int countBytes(List<Tag> tags) {
    return tags.stream()
        .mapToInt(tag -> tag.getKeyBytes().size() + tag.getValueBytes().size())
        .sum();
  }

  private static void checkRange(String parameter, int value, int min, int max) {
    RefusalException.throwIfPresent(Validation.checkRange(parameter, value, min, max));
  }
}
