package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.StoppableLoop;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.Call;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.ShardService;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The service of the controller's shard. It loads all metadata into memory when its leadership
 * starts, and holds the calls that arrive until then, each for at most the broker timeout. Owned by
 * the shard's loop.
 */
public final class ControllerService implements ShardService {
  /** Further calls that arrive while the metadata loads are refused with {@code UNAVAILABLE}. */
  private static final int MAX_WAITING_CALLS = 10_000;

  private static final Failure LOADING =
      Failures.create(FailureCode.UNAVAILABLE, "the controller is loading its metadata");

  private final ShardContext context;
  private final ShardCaller shards;
  private final Executor planningExecutor;
  private final RandomGenerator random;
  private final ControlSettings settings;
  private final MeterRegistry meters;
  private final StoppableLoop loop;
  private final MetadataStore store;
  private final Set<Call> waitingCalls = new LinkedHashSet<>();
  private @Nullable RequestDispatcher dispatcher;

  /** Starts the service for one period of leadership. */
  public ControllerService(
      ShardContext context,
      ShardCaller shards,
      Executor planningExecutor,
      RandomGenerator random,
      ControlSettings settings,
      MeterRegistry meters) {
    this.context = context;
    this.shards = shards;
    this.planningExecutor = planningExecutor;
    this.random = random;
    this.settings = settings;
    this.meters = meters;
    loop = new StoppableLoop(context.loop());
    store = new MetadataStore(context.store(), settings);
    store.loadRecords(loop, this::onLoaded);
  }

  @Override
  public void onCall(Call call) {
    if (dispatcher != null) {
      dispatcher.dispatchCall(call);
    } else if (waitingCalls.size() < MAX_WAITING_CALLS) {
      waitingCalls.add(call);
      loop.schedule(settings.brokerTimeoutMs(), () -> expireCall(call));
    } else {
      call.fail(LOADING);
    }
  }

  @Override
  public void beforeSeal() {
    // Every request writes its rows at once.
  }

  @Override
  public void stop() {
    loop.stop(() -> {});
  }

  private void expireCall(Call call) {
    if (waitingCalls.remove(call)) {
      call.fail(LOADING);
    }
  }

  private void onLoaded() {
    ShardRecord ownShard = store.getMetadata().getShardAt(RouteKeys.CONTROLLER_KEY);
    if (ownShard.getAwaitingBootstrap()) {
      // This must be the first change: agents take metadata with the flag as the initial rows.
      store.putShard(ownShard.toBuilder().setAwaitingBootstrap(false));
    }
    dispatcher =
        new RequestDispatcher(
            context.store(), store, shards, loop, planningExecutor, random, settings, meters);
    waitingCalls.forEach(dispatcher::dispatchCall);
    waitingCalls.clear();
  }
}
