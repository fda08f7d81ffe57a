package dev.tiller.controller.service;

import com.google.protobuf.ByteString;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.CreateToken;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ListTokens;
import dev.tiller.protocol.wire.RevokeToken;
import dev.tiller.protocol.wire.TokenEntry;
import dev.tiller.protocol.wire.TokenGrant;
import dev.tiller.protocol.wire.TokenList;
import dev.tiller.transport.EventLoop;
import java.util.Iterator;

/** Creates, revokes and lists access tokens. Owned by the shard's loop. */
final class TokenRegistry {
  private static final int MAX_TOKEN_COUNT = 10_000;
  private static final int MAX_GRANTS_PER_TOKEN = 32;

  /** A page of the largest tokens is under 2 MiB. */
  private static final int MAX_TOKENS_PER_PAGE = 256;

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final MetadataBarrier barrier;
  private final EventLoop loop;

  TokenRegistry(MetadataStore store, MetadataBarrier barrier, EventLoop loop) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.barrier = barrier;
    this.loop = loop;
  }

  void createToken(CreateToken request) {
    checkRequest(request);
    TokenRecord existing = metadata.getTokens().get(request.getName());
    if (existing != null) {
      if (existing.getSecretHash().equals(request.getSecretHash())
          && existing.getEntry().getGrantsList().equals(request.getGrantsList())) {
        return;
      }
      throw new RefusalException(
          FailureCode.CONFLICT, "token \"" + request.getName() + "\" already exists");
    }
    if (metadata.getTokens().size() >= MAX_TOKEN_COUNT) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "the cluster has reached its limit of " + MAX_TOKEN_COUNT + " tokens");
    }
    TokenEntry.Builder entry =
        TokenEntry.newBuilder()
            .setName(request.getName())
            .addAllGrants(request.getGrantsList())
            .setCreatedAtMs(loop.getWallClockMs())
            .setTokenId(metadata.getVersion() + 1);
    // The request's hash is a slice, which would pin its frame.
    ByteString secretHash = ByteString.copyFrom(request.getSecretHash().asReadOnlyByteBuffer());
    TokenRecord token = TokenRecord.newBuilder().setSecretHash(secretHash).setEntry(entry).build();
    // The tombstone keeps a delayed copy of the request from restoring a revoked token.
    if (metadata.containsKeyOf(MetadataRecord.newBuilder().setToken(token).build())) {
      throw new RefusalException(
          FailureCode.CONFLICT, "the secret belongs to another token or to a revoked one");
    }
    store.putToken(token);
  }

  TokenEntry getToken(String name) {
    RefusalException.throwIfPresent(Validation.checkName("token", name));
    TokenRecord token = metadata.getTokens().get(name);
    if (token == null) {
      barrier.checkTokenAbsent(name);
      throw new RefusalException(FailureCode.NOT_FOUND, "token \"" + name + "\" does not exist");
    }
    return token.getEntry();
  }

  void revokeToken(RevokeToken request) {
    RefusalException.throwIfPresent(Validation.checkName("token", request.getName()));
    RefusalException.throwIfPresent(
        Validation.checkRange("token_id", request.getTokenId(), 1, metadata.getVersion()));
    TokenRecord token = metadata.getTokens().get(request.getName());
    if (token != null && token.getEntry().getTokenId() == request.getTokenId()) {
      TokenEntry.Builder entry = TokenEntry.newBuilder().setName(request.getName());
      store.deleteRecord(MetadataRecord.newBuilder().setToken(token.toBuilder().setEntry(entry)));
    }
  }

  TokenList listTokens(ListTokens request) {
    Iterator<TokenRecord> tokens =
        metadata.getTokens().tailMap(request.getAfterName(), false).values().iterator();
    TokenList.Builder page = TokenList.newBuilder();
    while (tokens.hasNext() && page.getTokensCount() < MAX_TOKENS_PER_PAGE) {
      page.addTokens(tokens.next().getEntry());
    }
    return page.setHasMore(tokens.hasNext()).build();
  }

  private static void checkRequest(CreateToken request) {
    RefusalException.throwIfPresent(Validation.checkName("token", request.getName()));
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "secret_hash size in bytes",
            request.getSecretHash().size(),
            TokenSecrets.HASH_BYTES,
            TokenSecrets.HASH_BYTES));
    RefusalException.throwIfPresent(
        Validation.checkRange("grant count", request.getGrantsCount(), 1, MAX_GRANTS_PER_TOKEN));
    for (TokenGrant grant : request.getGrantsList()) {
      if (!grant.getQueuePrefix().isEmpty()) {
        RefusalException.throwIfPresent(
            Validation.checkName("prefix of a queue", grant.getQueuePrefix()));
      }
      if (!grant.getRead() && !grant.getSend() && !grant.getConsume() && !grant.getAdmin()) {
        throw new RefusalException(
            FailureCode.INVALID_REQUEST,
            "the grant on prefix \"" + grant.getQueuePrefix() + "\" has no right");
      }
    }
  }
}
