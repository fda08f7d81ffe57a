package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.CreateToken;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetToken;
import dev.tiller.protocol.wire.ListTokens;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.RevokeToken;
import dev.tiller.protocol.wire.TokenGrant;
import dev.tiller.protocol.wire.TokenList;
import dev.tiller.shard.Principal;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenTest {
  private static final String SECRET = TokenSecrets.generateSecret(new SecureRandom());
  private static final TokenGrant SEND_TO_BILLING =
      TokenGrant.newBuilder().setQueuePrefix("billing.").setSend(true).build();

  private final FakeCluster cluster = FakeCluster.startCluster(3, 1);
  private final List<Principal> principals = new ArrayList<>();
  private final List<FailureCode> refusalCodes = new ArrayList<>();

  @Test
  void newTokenHasExactlyItsRightsAtOnce() {
    createToken(SECRET, SEND_TO_BILLING);
    authenticateToken(SECRET);

    Principal principal = principals.get(0);
    assertThat(principal.hasRight(Principal.Right.SEND, "billing.eu")).isTrue();
    assertThat(principal.hasRight(Principal.Right.CONSUME, "billing.eu")).isFalse();
    assertThat(principal.hasRight(Principal.Right.SEND, "dispatch")).isFalse();
    assertThat(principal.isBroker()).isFalse();
  }

  @Test
  void adminRightOnAPrefixDoesNotCoverTheCluster() {
    createToken(SECRET, TokenGrant.newBuilder().setQueuePrefix("billing.").setAdmin(true).build());
    authenticateToken(SECRET);

    assertThat(principals.get(0).hasRight(Principal.Right.CONSUME, "billing.eu")).isTrue();
    assertThat(principals.get(0).hasRight(Principal.Right.ADMIN, "")).isFalse();
  }

  @Test
  void revocationAffectsAnExistingPrincipalEvenIfTheNameIsReused() {
    createToken(SECRET, SEND_TO_BILLING);
    authenticateToken(SECRET);
    revokeToken();
    assertThat(principals.get(0).hasRight(Principal.Right.SEND, "billing.eu")).isFalse();

    assertThat(
            createToken(TokenSecrets.generateSecret(new SecureRandom()), SEND_TO_BILLING)
                .hasFailure())
        .isFalse();
    authenticateToken(SECRET);
    assertThat(principals.get(0).hasRight(Principal.Right.SEND, "billing.eu")).isFalse();
    assertThat(refusalCodes).containsExactly(FailureCode.UNAUTHENTICATED);
  }

  @Test
  void retryOfACreationSucceedsButCannotRestoreARevokedToken() {
    createToken(SECRET, SEND_TO_BILLING);
    assertThat(createToken(SECRET, SEND_TO_BILLING).hasFailure()).isFalse();
    assertThat(createToken("another secret", SEND_TO_BILLING).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);

    revokeToken();
    assertThat(createToken(SECRET, SEND_TO_BILLING).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
  }

  @Test
  void duplicateOfARevocationSucceedsAndLeavesALaterTokenOfTheSameName() {
    createToken("first secret", SEND_TO_BILLING);
    ControllerRequest.Builder revocation = createRevokeRequest(getTokenId());
    cluster.executeRequest(revocation);
    cluster.executeRequest(revocation);
    createToken(SECRET, SEND_TO_BILLING);

    cluster.executeRequest(revocation);

    authenticateToken(SECRET);
    assertThat(refusalCodes).isEmpty();
    assertThat(principals.get(0).isRevoked()).isFalse();
  }

  @Test
  void tokenIsReportedAsAbsentOnlyOnceItsRevocationIsConfirmed() {
    createToken(SECRET, SEND_TO_BILLING);
    cluster.setLeader(cluster.shards.get(1), 0);
    assertThat(getFailureCode(createRevokeRequest(getTokenId())))
        .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    cluster.setLeader(cluster.shards.get(0), 2);

    assertThat(getFailureCode(createGetRequest("invoicer"))).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(getFailureCode(createGetRequest("other"))).isEqualTo(FailureCode.NOT_FOUND);

    cluster.setLeader(cluster.shards.get(1), 1);
    cluster.loop.advanceMs(5000);
    assertThat(getFailureCode(createGetRequest("invoicer"))).isEqualTo(FailureCode.NOT_FOUND);
  }

  @Test
  void refusesARevocationWithoutAnIssuedTokenId() {
    createToken(SECRET, SEND_TO_BILLING);

    for (long tokenId : List.of(0L, Long.MAX_VALUE)) {
      assertThat(cluster.callController(createRevokeRequest(tokenId)).getFailure().getDetail())
          .contains("token_id");
    }
  }

  @Test
  void cachedTokenWorksWithoutTheController() {
    createToken(SECRET, SEND_TO_BILLING);
    cluster.loop.advanceMs(1000);
    cluster.getBroker(1).killProcess();
    cluster.getBroker(2).killProcess();
    authenticateToken(SECRET);
    authenticateToken("unknown");

    assertThat(principals).hasSize(1);
    assertThat(refusalCodes).containsExactly(FailureCode.UNAVAILABLE);
  }

  @Test
  void pageOfTheLargestTokensIsBounded() {
    TokenGrant grant = SEND_TO_BILLING.toBuilder().setQueuePrefix("p".repeat(200)).build();
    for (int index = 0; index < 400; index++) {
      String name = "%0200d".formatted(index);
      cluster.executeRequest(
          ControllerRequest.newBuilder()
              .setCreateToken(
                  CreateToken.newBuilder()
                      .setName(name)
                      .setSecretHash(TokenSecrets.hashSecret(name))
                      .addAllGrants(Collections.nCopies(32, grant))));
    }

    TokenList page =
        cluster
            .executeRequest(
                ControllerRequest.newBuilder().setListTokens(ListTokens.getDefaultInstance()))
            .getTokenList();

    assertThat(page.getSerializedSize()).isLessThan(2 << 20);
    assertThat(page.getHasMore()).isTrue();
  }

  @Test
  void refusesAGrantWithoutARight() {
    assertThat(createToken(SECRET, TokenGrant.getDefaultInstance()).getFailure().getDetail())
        .contains("has no right");
  }

  private Response createToken(String secret, TokenGrant grant) {
    return cluster.callController(
        ControllerRequest.newBuilder()
            .setCreateToken(
                CreateToken.newBuilder()
                    .setName("invoicer")
                    .setSecretHash(TokenSecrets.hashSecret(secret))
                    .addGrants(grant)));
  }

  private void revokeToken() {
    cluster.executeRequest(createRevokeRequest(getTokenId()));
  }

  private long getTokenId() {
    return cluster.executeRequest(createGetRequest("invoicer")).getToken().getTokenId();
  }

  private FailureCode getFailureCode(ControllerRequest.Builder request) {
    return cluster.callController(request).getFailure().getCode();
  }

  private static ControllerRequest.Builder createGetRequest(String name) {
    return ControllerRequest.newBuilder().setGetToken(GetToken.newBuilder().setName(name));
  }

  private static ControllerRequest.Builder createRevokeRequest(long tokenId) {
    return ControllerRequest.newBuilder()
        .setRevokeToken(RevokeToken.newBuilder().setName("invoicer").setTokenId(tokenId));
  }

  private void authenticateToken(String secret) {
    cluster
        .getBroker(3)
        .agent
        .authenticateToken(secret, principals::add, failure -> refusalCodes.add(failure.getCode()));
    cluster.loop.advanceMs(5000);
  }
}
