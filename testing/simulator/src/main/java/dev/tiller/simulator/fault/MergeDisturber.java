package dev.tiller.simulator.fault;

import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.wire.AbsorbShards;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RetireShard;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.network.SimulatedNetwork.SentRequest;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults at the steps of a merge, whose windows last milliseconds. It reacts to the
 * controller's requests, and sends only what another shard might have sent.
 */
final class MergeDisturber {
  private static final int MAX_RECORDED_TRANSFERS = 4;
  private static final int REPETITION_COUNT = 30;
  private static final int REPETITION_INTERVAL_MS = 3;
  private static final int DRAIN_DELAY_MS = 30;
  private static final int RETIREMENT_DELAY_MS = 900;
  private static final int ABSORPTION_DELAY_MS = 900;

  private final Scheduler scheduler;
  private final SimulatedThread thread;
  private final ConnectionPool pool;
  private final long startKey;
  private final long endKey;
  private final List<TransferView> transfers = new ArrayList<>();
  private boolean isActive = true;
  private @Nullable Runnable pendingSplit;

  /** The controller has asked the first shard whether it is empty, so a drain may be for it. */
  private boolean isFirstShardUnused;

  private long retirementDelayEndMs;
  private boolean isDelayingAbsorptions;
  private @Nullable RequestBody delayedAbsorption;

  /** The copies from {@link #sendRequest} that have yet to pass the network, without a delay. */
  private int ownAbsorptionCount;

  /** Disturbs the merge of the shards from {@code startKey} to {@code endKey}. */
  MergeDisturber(SimulatedCluster cluster, long startKey, long endKey) {
    this.startKey = startKey;
    this.endKey = endKey;
    scheduler = cluster.getScheduler();
    thread = cluster.createClientThread("late-shard");
    pool = cluster.createBrokerPool(thread);
    cluster.getNetwork().addRequestListener(this::onRequestSent);
    cluster.getNetwork().addRequestDelayFunction(this::getRequestDelayMs);
  }

  /** Runs {@code split} of the first shard during its drain, and delays that shard's decision. */
  void splitAtDrain(Runnable split) {
    pendingSplit = split;
  }

  /** Delays the controller's requests to absorb the shards, so that the caller can precede them. */
  void delayAbsorptions() {
    isDelayingAbsorptions = true;
  }

  @Nullable RequestBody findDelayedAbsorption() {
    return delayedAbsorption;
  }

  void stopFaults() {
    isActive = false;
    thread.execute(pool::close);
  }

  /** Makes one attempt of a request that only a broker may send. */
  void sendRequest(SimulatedBroker broker, int shardId, RequestBody body, ResponseHandler handler) {
    sendToHost(broker.toString(), shardId, body, handler);
  }

  private void sendToHost(String host, int shardId, RequestBody body, ResponseHandler handler) {
    if (isAbsorption(body)) {
      ownAbsorptionCount++;
    }
    thread.execute(() -> pool.send(host + ":1", shardId, body, handler));
  }

  private int getRequestDelayMs(RequestBody body) {
    if (!isActive) {
      return 0;
    }
    Request request = ProtobufRequest.unwrapRequest(body);
    RetireShard retirement = request.getTransfer().getRetireShard();
    if (request.getLogCatalogVersion().getNewGeneration() != 0 && isFirstShardUnused) {
      return startPendingSplit() ? DRAIN_DELAY_MS : 0;
    } else if (request.getTransfer().hasRetireShard() && retirement.getStartKey() == startKey) {
      isFirstShardUnused = true;
      return retirement.getRangeVersion() == 0
          ? 0
          : (int) Math.max(0, retirementDelayEndMs - scheduler.getNowMs());
    } else if (request.getController().hasInternal()) {
      // The heartbeats report the split after the other shard's decision, and before this one's.
      return (int)
          Math.max(0, retirementDelayEndMs - RETIREMENT_DELAY_MS / 2 - scheduler.getNowMs());
    } else if (isDelayingAbsorptions && isAbsorption(body)) {
      if (ownAbsorptionCount > 0) {
        ownAbsorptionCount--;
        return 0;
      }
      delayedAbsorption = body;
      return ABSORPTION_DELAY_MS;
    }
    return 0;
  }

  private boolean startPendingSplit() {
    if (pendingSplit == null) {
      return false;
    }
    scheduler.addCount("fault.split-during-merge", 1);
    retirementDelayEndMs = scheduler.getNowMs() + RETIREMENT_DELAY_MS;
    scheduler.scheduleAfterMs(0, pendingSplit);
    pendingSplit = null;
    return true;
  }

  private boolean isAbsorption(RequestBody body) {
    AbsorbShards absorption = ProtobufRequest.unwrapRequest(body).getTransfer().getAbsorbShards();
    return absorption.getNewEndKey() > startKey && absorption.getOldEndKey() < endKey;
  }

  private void onRequestSent(SentRequest sent) {
    if (!isActive || sent.sourceHost().equals(thread.getProcess().getHost())) {
      return;
    }
    if (sent.body() instanceof TransferView transfer) {
      recordTransfer(transfer);
    } else if (isAbsorption(sent.body())) {
      repeatTransfers(sent);
    }
  }

  private void recordTransfer(TransferView transfer) {
    if (transfer.header().endKey() == endKey
        && transfer.header().afterPosition() == 0
        && transfers.size() < MAX_RECORDED_TRANSFERS) {
      transfers.add(transfer);
    }
  }

  /** A source that had not heard of the splits would have sent the same bytes to the absorber. */
  private void repeatTransfers(SentRequest absorption) {
    scheduler.addCount("fault.transfer-after-merge", transfers.size());
    for (int index = 0; index < REPETITION_COUNT; index++) {
      for (TransferView transfer : transfers) {
        scheduler.scheduleAfterMs(
            (long) index * REPETITION_INTERVAL_MS,
            () ->
                sendToHost(absorption.targetHost(), absorption.shardId(), transfer, unused -> {}));
      }
    }
  }
}
