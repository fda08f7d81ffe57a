package dev.tiller.client.admin;

/**
 * Rights on the queues whose names start with {@code queuePrefix}.
 *
 * @param admin includes the other rights; on the empty prefix it also covers the cluster and its
 *     tokens
 * @param read allows inspecting messages, keys, states and workers; on the empty prefix also the
 *     cluster and its producers
 */
public record TokenGrant(
    String queuePrefix, boolean send, boolean consume, boolean admin, boolean read) {
  /** Creates a grant that includes the read right only through {@code admin}. */
  public TokenGrant(String queuePrefix, boolean send, boolean consume, boolean admin) {
    this(queuePrefix, send, consume, admin, false);
  }
}
