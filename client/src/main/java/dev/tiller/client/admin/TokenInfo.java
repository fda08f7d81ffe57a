package dev.tiller.client.admin;

import java.time.Instant;
import java.util.List;

/**
 * An access token without its secrets.
 *
 * @param rotating it has two secrets
 */
public record TokenInfo(
    String name, List<TokenGrant> grants, Instant createdAt, boolean rotating) {}
