package dev.tiller.client.admin;

/**
 * Rights on the queues whose names start with {@code queuePrefix}.
 *
 * @param admin includes the other two rights; on the empty prefix it also covers the cluster and
 *     its tokens
 */
public record TokenGrant(String queuePrefix, boolean send, boolean consume, boolean admin) {}
