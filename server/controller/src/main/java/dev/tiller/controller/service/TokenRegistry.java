package dev.tiller.controller.service;

import com.google.protobuf.ByteString;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AddTokenSecret;
import dev.tiller.protocol.wire.CreateToken;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ListTokens;
import dev.tiller.protocol.wire.RevokeToken;
import dev.tiller.protocol.wire.RevokeTokenSecret;
import dev.tiller.protocol.wire.TokenEntry;
import dev.tiller.protocol.wire.TokenGrant;
import dev.tiller.protocol.wire.TokenList;
import dev.tiller.transport.EventLoop;
import java.util.Iterator;
import java.util.List;

/** Creates, rotates, revokes and lists access tokens. Owned by the shard's loop. */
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
    List<TokenRecord> secrets = metadata.getTokens().get(request.getName());
    if (secrets != null) {
      TokenRecord existing = secrets.get(0);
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
    putSecret(request.getSecretHash(), entry);
  }

  void addSecret(AddTokenSecret request) {
    RefusalException.throwIfPresent(
        metadata.checkFeatureLevel(FeatureLevel.V4, "a token's second secret"));
    checkHash(request.getSecretHash());
    TokenEntry token = getToken(request.getName());
    TokenRecord added = metadata.findToken(request.getSecretHash());
    if (added != null && added.getEntry().getTokenId() == token.getTokenId()) {
      return;
    }
    if (token.hasOlderSecretId()) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "token \""
              + request.getName()
              + "\" has two secrets; finish or cancel that rotation first");
    }
    if (token.getTokenId() != request.getTokenId()
        || token.getSecretId() != request.getSecretId()) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "token \"" + request.getName() + "\" has changed since it was read");
    }
    putSecret(request.getSecretHash(), token.toBuilder().setSecretId(metadata.getVersion() + 1));
  }

  void revokeSecret(RevokeTokenSecret request) {
    List<TokenRecord> secrets = listSecrets(request.getName(), request.getTokenId());
    for (TokenRecord secret : secrets) {
      if (request.hasSecretId() && secret.getEntry().getSecretId() == request.getSecretId()) {
        if (secrets.size() == 1) {
          throw new RefusalException(
              FailureCode.CONFLICT,
              "the other secret of token \"" + request.getName() + "\" has been revoked");
        }
        deleteSecret(secret);
      }
    }
  }

  private void putSecret(ByteString requestedHash, TokenEntry.Builder entry) {
    // The request's hash is a slice, which would pin its frame.
    ByteString secretHash = ByteString.copyFrom(requestedHash.asReadOnlyByteBuffer());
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
    List<TokenRecord> secrets = metadata.getTokens().get(name);
    if (secrets == null) {
      barrier.checkTokenAbsent(name);
      throw new RefusalException(FailureCode.NOT_FOUND, "token \"" + name + "\" does not exist");
    }
    return describeToken(secrets);
  }

  void revokeToken(RevokeToken request) {
    listSecrets(request.getName(), request.getTokenId()).forEach(this::deleteSecret);
  }

  TokenList listTokens(ListTokens request) {
    Iterator<List<TokenRecord>> tokens =
        metadata.getTokens().tailMap(request.getAfterName(), false).values().iterator();
    TokenList.Builder page = TokenList.newBuilder();
    while (tokens.hasNext() && page.getTokensCount() < MAX_TOKENS_PER_PAGE) {
      page.addTokens(describeToken(tokens.next()));
    }
    return page.setHasMore(tokens.hasNext()).build();
  }

  /** Returns a copy, which is empty unless the token of that name has {@code tokenId}. */
  private List<TokenRecord> listSecrets(String name, long tokenId) {
    RefusalException.throwIfPresent(Validation.checkName("token", name));
    RefusalException.throwIfPresent(
        Validation.checkRange("token_id", tokenId, 1, metadata.getVersion()));
    return metadata.getTokens().getOrDefault(name, List.of()).stream()
        .filter(secret -> secret.getEntry().getTokenId() == tokenId)
        .toList();
  }

  private void deleteSecret(TokenRecord secret) {
    TokenEntry.Builder entry = TokenEntry.newBuilder().setName(secret.getEntry().getName());
    store.deleteRecord(MetadataRecord.newBuilder().setToken(secret.toBuilder().setEntry(entry)));
  }

  private static TokenEntry describeToken(List<TokenRecord> secrets) {
    TokenEntry oldest = secrets.get(0).getEntry();
    return secrets.size() == 1
        ? oldest
        : secrets.get(1).getEntry().toBuilder().setOlderSecretId(oldest.getSecretId()).build();
  }

  private static void checkHash(ByteString secretHash) {
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "secret_hash size in bytes",
            secretHash.size(),
            TokenSecrets.HASH_BYTES,
            TokenSecrets.HASH_BYTES));
  }

  private static void checkRequest(CreateToken request) {
    RefusalException.throwIfPresent(Validation.checkName("token", request.getName()));
    checkHash(request.getSecretHash());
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
