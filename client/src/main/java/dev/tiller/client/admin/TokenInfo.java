package dev.tiller.client.admin;

import java.time.Instant;
import java.util.List;

/** An access token without its secret. */
public record TokenInfo(String name, List<TokenGrant> grants, Instant createdAt) {}
