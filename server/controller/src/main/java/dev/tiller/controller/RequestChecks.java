package dev.tiller.controller;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.Principal;
import dev.tiller.transport.Addresses;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks that the controller and the agents share. Each throws {@link RefusalException}. */
public final class RequestChecks {
  /** The most brokers in a cluster. */
  public static final int MAX_BROKER_COUNT = 4096;

  /** A DNS name of the greatest length, a colon and a port. */
  private static final int MAX_ADDRESS_LENGTH = 259;

  private static final int MAX_STORAGE_BYTES = 16 << 10;

  private RequestChecks() {}

  /** Requires a right on the empty prefix. */
  public static void requireClusterRight(Principal principal, Principal.Right right) {
    if (!principal.hasRight(right, "")) {
      throw new RefusalException(
          FailureCode.PERMISSION_DENIED,
          "token \"%s\" lacks the %s right on the cluster"
              .formatted(principal.getName(), right.name().toLowerCase(Locale.ROOT)));
    }
  }

  /** Requires a valid catalog name of a queue or topic on which the caller has some right. */
  public static void requireAnyRight(Principal principal, String queueName) {
    RefusalException.throwIfPresent(Topics.checkCatalogName(queueName));
    if (!principal.canSeeQueue(queueName)) {
      throw new RefusalException(
          FailureCode.PERMISSION_DENIED,
          "token \"%s\" has no right on %s"
              .formatted(principal.getName(), Topics.describeName(queueName)));
    }
  }

  /** Requires a valid catalog name of a queue or topic on which the caller has {@code right}. */
  public static void requireRight(Principal principal, Principal.Right right, String name) {
    RefusalException.throwIfPresent(Topics.checkCatalogName(name));
    if (!principal.hasRight(right, name)) {
      throw new RefusalException(
          FailureCode.PERMISSION_DENIED,
          "token \"%s\" lacks the %s right on %s"
              .formatted(
                  principal.getName(),
                  right.name().toLowerCase(Locale.ROOT),
                  Topics.describeName(name)));
    }
  }

  /** Returns the refusal of a request for a queue that does not exist. */
  public static RefusalException createQueueNotFoundRefusal(String queueName) {
    return new RefusalException(
        FailureCode.QUEUE_NOT_FOUND, Topics.describeName(queueName) + " does not exist");
  }

  /** Parses a request that only a broker may make. The result does not alias {@code encoded}. */
  public static InternalRequest parseInternalRequest(Principal principal, ByteString encoded) {
    if (!principal.isBroker()) {
      throw new RefusalException(
          FailureCode.PERMISSION_DENIED, "only a broker may make an internal request");
    }
    try {
      return InternalRequest.parseFrom(encoded);
    } catch (InvalidProtocolBufferException exception) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST, "malformed internal request: " + exception.getMessage());
    }
  }

  /** Requires 1, 3 or 5 replicas, and a broker for each. */
  public static void checkReplicaCount(String parameter, int replicaCount, long brokerCount) {
    if (replicaCount != 1 && replicaCount != 3 && replicaCount != 5) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST,
          "%s is %d but must be 1, 3 or 5".formatted(parameter, replicaCount));
    }
    if (brokerCount == 2 || (replicaCount == 1 && brokerCount > 1)) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST,
          ("%s is %d and the broker count is %d, but a cluster has either one broker with one replica,"
                  + " or at least three of each")
              .formatted(parameter, replicaCount, brokerCount));
    }
    if (replicaCount > brokerCount) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST,
          "%s is %d but the broker count is %d".formatted(parameter, replicaCount, brokerCount));
    }
  }

  /** Returns the refusal of another broker in {@code cluster}, or null. */
  public static @Nullable Failure checkJoinAllowed(ClusterRecord cluster) {
    return cluster.getReplicaCount() > 1
        ? null
        : Failures.create(
            FailureCode.CONFLICT,
            ("cluster %s has one replica per shard, which allows only one broker;"
                    + " stop it, and migrate it with \"tiller cluster recover --replicas 3\"")
                .formatted(cluster.getClusterId()));
  }

  /** Limits the size of a backup location with its credentials. */
  public static void checkStorage(BackupStorage storage) {
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "the size of storage", storage.getSerializedSize(), 1, MAX_STORAGE_BYTES));
  }

  /** Requires the form {@code host:port}. */
  public static void checkAddress(String address) {
    RefusalException.throwIfPresent(
        Validation.checkRange("broker address length", address.length(), 1, MAX_ADDRESS_LENGTH));
    try {
      Addresses.parse(address.replaceAll("\\p{Cc}", "?"));
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(FailureCode.INVALID_REQUEST, "broker " + exception.getMessage());
    }
  }

  /** Returns the refusal of a request whose body is absent or from a later release. */
  public static RefusalException createUnknownRequestRefusal() {
    return new RefusalException(
        FailureCode.INVALID_REQUEST, "the request has no body that this broker supports");
  }
}
