package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.wire.AddTokenSecret;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.GetToken;
import dev.tiller.protocol.wire.ListTokens;
import dev.tiller.protocol.wire.RevokeToken;
import dev.tiller.protocol.wire.RevokeTokenSecret;
import dev.tiller.protocol.wire.TokenEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** The operations of {@link DefaultAdminClient} on tokens. */
final class TokenRequests {
  private final ClientContext context;
  private final DefaultAdminClient admin;

  TokenRequests(ClientContext context, DefaultAdminClient admin) {
    this.context = context;
    this.admin = admin;
  }

  CompletableFuture<String> createToken(String name, List<TokenGrant> grants) {
    String secret = context.generateSecret();
    return admin.writeController(
        ControllerRequest.newBuilder()
            .setCreateToken(ControlConversions.toCreateToken(name, secret, grants)),
        response -> secret);
  }

  CompletableFuture<String> rotateToken(String name) {
    String secret = context.generateSecret();
    return admin.writeAfterRead(
        FeatureLevel.V4,
        "a token's second secret",
        createGetToken(name),
        response ->
            ControllerRequest.newBuilder()
                .setAddTokenSecret(
                    AddTokenSecret.newBuilder()
                        .setName(name)
                        .setTokenId(response.getToken().getTokenId())
                        .setSecretId(response.getToken().getSecretId())
                        .setSecretHash(TokenSecrets.hashSecret(secret))),
        () -> secret);
  }

  CompletableFuture<Void> finishTokenRotation(String name) {
    return revokeSecret(name, TokenEntry::getOlderSecretId);
  }

  CompletableFuture<Void> cancelTokenRotation(String name) {
    return revokeSecret(name, TokenEntry::getSecretId);
  }

  /** Without a second secret, the request only waits for an earlier revocation to take effect. */
  private CompletableFuture<Void> revokeSecret(String name, ToLongFunction<TokenEntry> selector) {
    return admin.writeAfterRead(
        FeatureLevel.V4,
        "a token's second secret",
        createGetToken(name),
        response -> {
          TokenEntry token = response.getToken();
          RevokeTokenSecret.Builder request =
              RevokeTokenSecret.newBuilder().setName(name).setTokenId(token.getTokenId());
          if (token.hasOlderSecretId()) {
            request.setSecretId(selector.applyAsLong(token));
          }
          return ControllerRequest.newBuilder().setRevokeTokenSecret(request);
        },
        () -> null);
  }

  CompletableFuture<Void> revokeToken(String name) {
    return admin.writeAfterRead(
        createGetToken(name),
        response ->
            ControllerRequest.newBuilder()
                .setRevokeToken(
                    RevokeToken.newBuilder()
                        .setName(name)
                        .setTokenId(response.getToken().getTokenId())),
        () -> {});
  }

  CompletableFuture<List<TokenInfo>> listTokens() {
    return ClientCall.start(context, operation -> readTokenPage(operation, new ArrayList<>()));
  }

  private static void readTokenPage(ClientCall<List<TokenInfo>> operation, List<TokenInfo> tokens) {
    String afterName = tokens.isEmpty() ? "" : tokens.get(tokens.size() - 1).name();
    operation.restartTimeout();
    DefaultAdminClient.callController(
        operation,
        ControllerRequest.newBuilder()
            .setListTokens(ListTokens.newBuilder().setAfterName(afterName)),
        operation.afterRead(
            response -> {
              tokens.addAll(ControlConversions.toTokenInfos(response.getController()));
              if (response.getController().getTokenList().getHasMore()) {
                readTokenPage(operation, tokens);
              } else {
                operation.complete(List.copyOf(tokens));
              }
            }));
  }

  private static ControllerRequest.Builder createGetToken(String name) {
    return ControllerRequest.newBuilder().setGetToken(GetToken.newBuilder().setName(name));
  }
}
