package dev.tiller.client.internal.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.BrokerReport;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.GetClusterStatus;
import dev.tiller.protocol.wire.UpgradeCluster;
import java.util.concurrent.CompletableFuture;

/** Raises the cluster's feature level to that of this release. */
final class ClusterUpgrade {
  private ClusterUpgrade() {}

  static CompletableFuture<Void> finalizeUpgrade(ClientContext context) {
    return ClientCall.start(
        context,
        operation ->
            DefaultAdminClient.callController(
                operation,
                ControllerRequest.newBuilder()
                    .setGetClusterStatus(GetClusterStatus.newBuilder().setOmitHealthyShards(true)),
                operation.afterRead(
                    response ->
                        requestUpgrade(operation, response.getController().getClusterReport()))));
  }

  /** A controller of an earlier release would only report the request as unknown or invalid. */
  private static void requestUpgrade(ClientCall<Void> operation, ClusterReport report) {
    boolean isLeaderOutdated =
        report.getBrokersList().stream()
            .filter(broker -> broker.getBrokerId() == report.getControllerLeaderId())
            .mapToInt(BrokerReport::getMaxProtocolVersion)
            .anyMatch(version -> version != 0 && version < FeatureLevel.MAX);
    if (report.getFeatureLevel() == 0 || isLeaderOutdated) {
      operation.fail(
          new TillerException(
              ErrorCode.CONFLICT,
              "broker %d, which leads the controller, still runs the previous release; upgrade it first"
                  .formatted(report.getControllerLeaderId())));
      return;
    }
    DefaultAdminClient.callController(
        operation,
        ControllerRequest.newBuilder()
            .setUpgradeCluster(UpgradeCluster.newBuilder().setFeatureLevel(FeatureLevel.MAX)),
        operation.afterWrite(response -> operation.complete(null)));
  }
}
