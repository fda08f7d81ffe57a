package dev.tiller.controller.agent;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.controller.wire.BootstrapOrder;
import dev.tiller.controller.wire.BootstrapPromise;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.ListReplicas;
import dev.tiller.controller.wire.LoadBackup;
import dev.tiller.controller.wire.PrepareBootstrap;
import dev.tiller.controller.wire.ReplicaList;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AgentResponse;
import dev.tiller.protocol.wire.ClusterInitialized;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.InitCluster;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.RestoreCluster;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one attempt of {@code InitCluster}. It collects a promise from every named broker,
 * continues the cluster that an earlier attempt began or else plans a new one, sends the bootstrap
 * orders, and waits until the replicas are verified. Owned by the agent's loop.
 */
final class ClusterInitialization {
  private static final int POLL_INTERVAL_MS = 50;

  private final AgentContext context;
  private final Call call;
  private final List<String> addresses;

  /** The lowest address, which does not depend on the order of the list. */
  private final String arbiterAddress;

  private final int replicaCount;
  private final Map<String, BootstrapPromise> promises = new TreeMap<>();
  private @Nullable RestoreCoordinator restore;
  private int completedOrderCount;
  private int verifiedBrokerCount;
  private boolean failed;

  /** Validates the request, and throws {@link RefusalException} if it is invalid. */
  ClusterInitialization(AgentContext context, Call call, InitCluster request) {
    this.context = context;
    this.call = call;
    addresses = List.copyOf(request.getBrokerAddressesList());
    int defaultReplicaCount = addresses.size() == 1 ? 1 : 3;
    replicaCount = request.getReplicaCount() == 0 ? defaultReplicaCount : request.getReplicaCount();
    RefusalException.throwIfPresent(
        Validation.checkRange("broker count", addresses.size(), 1, RequestChecks.MAX_BROKER_COUNT));
    Set<String> distinctAddresses = new HashSet<>();
    for (String address : addresses) {
      RequestChecks.checkAddress(address);
      if (!distinctAddresses.add(address)) {
        throw new RefusalException(
            FailureCode.INVALID_REQUEST, "broker_addresses lists " + address + " twice");
      }
    }
    RequestChecks.checkReplicaCount("replica_count", replicaCount, addresses.size());
    arbiterAddress = Collections.min(addresses);
  }

  /** Like the other constructor, for a cluster that starts with the data of a backup. */
  ClusterInitialization(AgentContext context, Call call, RestoreCluster request) {
    this(context, call, request.getCluster());
    restore = new RestoreCoordinator(context, call, request, promises);
  }

  /** The arbiter promises first, so that no attempt learns of this one before it can cancel it. */
  void start() {
    requestPromise(
        arbiterAddress,
        promise -> {
          onPromise(arbiterAddress, promise);
          if (failed) {
            return;
          }
          listOtherAddresses()
              .forEach(address -> requestPromise(address, other -> onPromise(address, other)));
        });
  }

  private List<String> listOtherAddresses() {
    return addresses.stream().filter(address -> !address.equals(arbiterAddress)).toList();
  }

  private void requestPromise(String address, Consumer<BootstrapPromise> onPromised) {
    // The arbiter must not record its own name, which may turn out to be an alias.
    boolean isOtherMember = addresses.contains(address) && !address.equals(arbiterAddress);
    context
        .client()
        .getAgentWithRetries(address)
        .sendRequest(
            InternalRequest.newBuilder()
                .setPrepareBootstrap(
                    PrepareBootstrap.newBuilder()
                        .setArbiterAddress(isOtherMember ? arbiterAddress : "")),
            response -> onPromised.accept(response.getBootstrapPromise()),
            failure -> failBeforeOrders(address, failure));
  }

  private void onPromise(String address, BootstrapPromise promise) {
    if (!promise.getAddress().equals(address)) {
      failCall(
          FailureCode.INVALID_REQUEST,
          address,
          "it must be named by its advertised address " + promise.getAddress());
      return;
    }
    if (restore != null && promise.getMaxProtocolVersion() < FeatureLevel.MAX) {
      // A restored cluster has the highest level, so its members would refuse that broker.
      failCall(
          FailureCode.CONFLICT,
          address,
          "it runs an earlier release; upgrade it before the restore");
      return;
    }
    promises.put(address, promise);
    if (promises.size() < addresses.size()) {
      return;
    }
    BootstrapPromise newest =
        Collections.max(
            promises.values(), Comparator.comparingLong(BootstrapPromise::getMetadataVersion));
    if (newest.getClusterId().isEmpty()) {
      cancelOtherAttempts(
          promises.values().stream()
              .flatMap(other -> other.getArbiterAddressesList().stream())
              .filter(other -> !other.equals(arbiterAddress))
              .distinct()
              .toList());
    } else {
      fetchMetadata(
          newest.getAddress(), metadata -> continueCluster(metadata, newest.getAddress()));
    }
  }

  /**
   * Plans a cluster once no attempt that shares a broker with this one can begin another. A new
   * promise of such an attempt's arbiter invalidates its order, or shows that it was executed.
   */
  private void cancelOtherAttempts(List<String> otherArbiters) {
    if (otherArbiters.isEmpty()) {
      planCluster();
      return;
    }
    String address = otherArbiters.get(0);
    Runnable cancelRemaining =
        () -> cancelOtherAttempts(otherArbiters.subList(1, otherArbiters.size()));
    requestPromise(
        address,
        promise -> {
          // The arbiter may have restarted with another address, which this attempt may list.
          promises.replace(promise.getAddress(), promise);
          if (promise.getClusterId().isEmpty()) {
            cancelRemaining.run();
          } else {
            fetchMetadata(
                address,
                other ->
                    addresses.stream()
                        .filter(listed -> listed.equals(address) || other.findBrokerId(listed) != 0)
                        .findFirst()
                        .ifPresentOrElse(
                            member -> failAsMember(member, promise.getClusterId()),
                            cancelRemaining));
          }
        });
  }

  private void fetchMetadata(String address, Consumer<ClusterMetadata> onFetched) {
    context
        .client()
        .fetchMetadata(
            context.client().getAgent(address),
            0,
            update -> onFetched.accept(ClusterMetadata.fromRecords(update.records())),
            failure -> failBeforeOrders(address, failure));
  }

  private void planCluster() {
    List<BrokerRecord> brokers = new ArrayList<>();
    for (String address : addresses) {
      brokers.add(
          BrokerRecord.newBuilder()
              .setBrokerId(brokers.size() + 1)
              .setAddress(address)
              .setZone(requireNonNull(promises.get(address)).getZone())
              .build());
    }
    int featureLevel =
        promises.values().stream()
            .mapToInt(promise -> FeatureLevel.decodeLevel(promise.getMaxFeatureLevel()))
            .reduce(FeatureLevel.MAX, Math::min);
    ClusterRecord identity =
        ClusterRecord.newBuilder()
            .setClusterId(HexFormat.of().toHexDigits(context.environment().random().nextLong()))
            .setInitFingerprint(computeFingerprint())
            .setReplicaCount(replicaCount)
            .setFeatureLevel(featureLevel)
            .setRequiredVersion(featureLevel)
            .build();
    if (restore == null) {
      sendOrders(
          InitialMetadata.createMetadata(
              identity, brokers, context.getSettings().planner().shardsPerBroker()));
    } else {
      LoadBackup previousLoad = requireNonNull(promises.get(arbiterAddress)).getLoad();
      restore.loadNewCluster(identity, brokers, previousLoad, this::sendOrders);
    }
  }

  private void continueCluster(ClusterMetadata metadata, String sourceAddress) {
    ClusterRecord cluster = metadata.getCluster();
    boolean sameRequest =
        cluster.getInitFingerprint().equals(computeFingerprint())
            && (restore == null || restore.matchesBackup(cluster));
    for (BootstrapPromise promise : promises.values()) {
      String clusterId = promise.getClusterId();
      if (!clusterId.isEmpty() && !(sameRequest && clusterId.equals(cluster.getClusterId()))) {
        failAsMember(promise.getAddress(), clusterId);
        return;
      }
    }
    if (restore == null) {
      finishBootstrap(metadata, sourceAddress);
    } else {
      restore.confirmBackup(cluster, () -> finishBootstrap(metadata, sourceAddress));
    }
  }

  private void finishBootstrap(ClusterMetadata metadata, String sourceAddress) {
    if (metadata.getShards().stream().noneMatch(ShardRecord::getAwaitingBootstrap)) {
      waitUntilVerified(metadata);
    } else if (restore == null) {
      sendOrders(metadata);
    } else {
      BootstrapOrder order =
          BootstrapOrder.newBuilder().setMetadataSourceAddress(sourceAddress).build();
      restore.loadMissingShards(metadata, () -> sendOrders(metadata, order));
    }
  }

  private void sendOrders(ClusterMetadata metadata) {
    sendOrders(metadata, BootstrapOrder.newBuilder().addAllRecords(metadata.listRecords()).build());
  }

  /** A broker accepts only one of several concurrent attempts, so one is asked alone first. */
  private void sendOrders(ClusterMetadata metadata, BootstrapOrder content) {
    sendOrder(
        metadata,
        content,
        arbiterAddress,
        () ->
            listOtherAddresses()
                .forEach(address -> sendOrder(metadata, content, address, () -> {})));
  }

  private void sendOrder(
      ClusterMetadata metadata, BootstrapOrder content, String address, Runnable onCompleted) {
    BootstrapOrder.Builder order =
        content.toBuilder().setNonce(requireNonNull(promises.get(address)).getNonce());
    context
        .client()
        .getAgentWithRetries(address)
        .sendRequest(
            InternalRequest.newBuilder().setBootstrapOrder(order),
            response -> {
              onCompleted.run();
              if (++completedOrderCount == addresses.size()) {
                waitUntilVerified(metadata);
              }
            },
            failure -> failCall(FailureCode.OUTCOME_UNKNOWN, address, failure.getDetail()));
  }

  /** Until its first replicas are verified, a shard needs all of them and survives no fault. */
  private void waitUntilVerified(ClusterMetadata metadata) {
    long deadlineMs = context.getLoop().getMonotonicMs() + context.getSettings().brokerTimeoutMs();
    addresses.forEach(address -> pollReplicas(metadata, address, deadlineMs));
  }

  private void pollReplicas(ClusterMetadata metadata, String address, long deadlineMs) {
    int brokerId = metadata.findBrokerId(address);
    context
        .client()
        .getAgentWithRetries(address)
        .sendRequest(
            InternalRequest.newBuilder().setListReplicas(ListReplicas.getDefaultInstance()),
            response -> {
              ShardRoute unverified =
                  findUnverifiedVoter(metadata, response.getReplicaList(), brokerId);
              if (unverified == null) {
                if (++verifiedBrokerCount == addresses.size()) {
                  reportSuccess(metadata);
                }
              } else if (context.getLoop().getMonotonicMs() < deadlineMs) {
                context
                    .getLoop()
                    .schedule(POLL_INTERVAL_MS, () -> pollReplicas(metadata, address, deadlineMs));
              } else {
                failCall(
                    FailureCode.OUTCOME_UNKNOWN,
                    address,
                    "its replica of shard " + unverified.getShardId() + " is not yet verified");
              }
            },
            failure -> failCall(FailureCode.OUTCOME_UNKNOWN, address, failure.getDetail()));
  }

  private static @Nullable ShardRoute findUnverifiedVoter(
      ClusterMetadata metadata, ReplicaList replicas, int brokerId) {
    Set<Integer> verifiedShardIds =
        replicas.getReplicasList().stream()
            .filter(ReplicaReport::getVerified)
            .map(report -> report.getRoute().getShardId())
            .collect(Collectors.toSet());
    return Stream.concat(
            replicas.getReplicasList().stream().map(ReplicaReport::getRoute),
            metadata.getShards().stream().map(ShardRecord::getRoute))
        .filter(route -> !verifiedShardIds.contains(route.getShardId()))
        .filter(route -> route.getReplicaIdsList().contains(brokerId))
        .findFirst()
        .orElse(null);
  }

  private ByteString computeFingerprint() {
    return TokenSecrets.hashSecret(
        replicaCount
            + " "
            + String.join(" ", addresses)
            + (restore == null ? "" : restore.describeRequest()));
  }

  private void reportSuccess(ClusterMetadata metadata) {
    if (restore != null) {
      restore.reportSuccess(metadata.getCluster());
      return;
    }
    ClusterInitialized.Builder result =
        ClusterInitialized.newBuilder().setClusterId(metadata.getCluster().getClusterId());
    call.respond(
        Response.newBuilder().setAgent(AgentResponse.newBuilder().setClusterInitialized(result)));
  }

  private void failBeforeOrders(String address, Failure failure) {
    FailureCode code =
        Failures.isRetriable(failure.getCode()) ? FailureCode.UNAVAILABLE : failure.getCode();
    String remedy =
        addresses.contains(address)
            ? ""
            : "; it decides an earlier init of some of these brokers, so start it or restart them";
    failCall(code, address, failure.getDetail() + remedy);
  }

  private void failAsMember(String address, String clusterId) {
    failCall(FailureCode.CONFLICT, address, "it already belongs to cluster " + clusterId);
  }

  private void failCall(FailureCode code, String address, String detail) {
    if (!failed) {
      failed = true;
      call.fail(code, "broker " + address + ": " + detail);
    }
  }
}
