package dev.tiller.broker.request;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.Call;
import dev.tiller.shard.ShardService;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Wraps a service so that its unanswered calls fail when it stops. */
public final class HostedService implements ShardService {
  private final int shardId;
  private final ShardService delegate;
  private final List<ConnectionCall> openCalls = new ArrayList<>();

  public HostedService(int shardId, ShardService delegate) {
    this.shardId = shardId;
    this.delegate = delegate;
  }

  @Override
  public void onCall(Call call) {
    ConnectionCall connectionCall = (ConnectionCall) call;
    connectionCall.attachToService(this, openCalls.size());
    openCalls.add(connectionCall);
    delegate.onCall(call);
  }

  @Override
  public void stop() {
    delegate.stop();
    // The next leader may still commit a batch that this one sealed.
    Failure failure =
        Failures.create(
            FailureCode.OUTCOME_UNKNOWN, "shard " + shardId + " changed its leader or range");
    while (!openCalls.isEmpty()) {
      openCalls.get(openCalls.size() - 1).fail(failure);
    }
  }

  @Override
  public void beforeSeal() {
    delegate.beforeSeal();
  }

  @Override
  public void onBatchCommitted(long batch) {
    delegate.onBatchCommitted(batch);
  }

  @Override
  public void onReplicaStarted() {
    delegate.onReplicaStarted();
  }

  @Override
  public long getOperationCount() {
    return delegate.getOperationCount();
  }

  @Override
  public boolean isRolledBack() {
    return delegate.isRolledBack();
  }

  @Override
  public boolean isRefusingCommits() {
    return delegate.isRefusingCommits();
  }

  @Override
  public boolean isRefusingForwarding() {
    return delegate.isRefusingForwarding();
  }

  @Override
  public boolean canOmitRows(int table) {
    return delegate.canOmitRows(table);
  }

  @Override
  public long getWaitingSendCount() {
    return delegate.getWaitingSendCount();
  }

  @Override
  public List<Long> chooseSplitKeys(int partCount) {
    return delegate.chooseSplitKeys(partCount);
  }

  @Override
  public List<Long> divideRowsOf(long routeKey) {
    return delegate.divideRowsOf(routeKey);
  }

  @Override
  public List<Long> alignSplitKeys(List<Long> splitKeys) {
    return delegate.alignSplitKeys(splitKeys);
  }

  @Override
  public long estimateBytesPerChild() {
    return delegate.estimateBytesPerChild();
  }

  @Override
  public void prepareSplit(List<Long> splitKeys, Consumer<Boolean> onPrepared) {
    delegate.prepareSplit(splitKeys, onPrepared);
  }

  void removeOpenCall(int index) {
    ConnectionCall lastCall = openCalls.remove(openCalls.size() - 1);
    if (index < openCalls.size()) {
      openCalls.set(index, lastCall);
      lastCall.attachToService(this, index);
    }
  }
}
