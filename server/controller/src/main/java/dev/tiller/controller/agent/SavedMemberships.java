package dev.tiller.controller.agent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.SavedMembership;
import java.util.Map;

/** Reads the local record with a broker's ID and metadata cache. */
public final class SavedMemberships {
  private SavedMemberships() {}

  /**
   * Checks that a broker may start on the data directory with {@code localRecords}.
   *
   * @param expectedClusterId empty for any cluster
   * @throws IllegalArgumentException if it may not
   */
  public static void checkStartAllowed(
      Map<String, ByteString> localRecords, String expectedClusterId) {
    ByteString encoded = localRecords.get(RecordKeys.MEMBERSHIP_RECORD_NAME);
    if (encoded == null) {
      return;
    }
    SavedMembership saved = parseRecord(encoded);
    checkRecoveryFinished(saved, "the data directory");
    ClusterMetadata metadata = ClusterMetadata.fromRecords(saved.getRecordsList());
    String clusterId = metadata.getCluster().getClusterId();
    if (!expectedClusterId.isEmpty() && !expectedClusterId.equals(clusterId)) {
      throw new IllegalArgumentException(
          "cluster-id is %s but the data directory belongs to cluster %s"
              .formatted(expectedClusterId, clusterId));
    }
    if (metadata.getCluster().getReplicaCount() == 1 && metadata.getBrokers().size() > 1) {
      throw new IllegalArgumentException(
          ("the data directory belongs to cluster %s, which has one replica per shard on %d brokers."
                  + " This release allows one replica only on a single broker, and has changed no file."
                  + " Stop all brokers, and migrate their directories with \"tiller cluster recover --replicas 3\"")
              .formatted(clusterId, metadata.getBrokers().size()));
    }
  }

  /** Throws {@link IllegalArgumentException} if a recovery in place was interrupted. */
  public static void checkRecoveryFinished(SavedMembership saved, String directoryName) {
    if (!saved.getUnfinishedRecoveryId().isEmpty()) {
      throw new IllegalArgumentException(
          "recovery %s was interrupted in %s; repeat \"tiller cluster apply-recovery\""
              .formatted(saved.getUnfinishedRecoveryId(), directoryName));
    }
  }

  static SavedMembership parseRecord(ByteString encoded) {
    try {
      return SavedMembership.parseFrom(encoded);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("the broker's membership record is malformed", exception);
    }
  }
}
