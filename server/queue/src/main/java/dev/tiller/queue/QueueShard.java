package dev.tiller.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request.BodyCase;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.admin.CatalogBarrier;
import dev.tiller.queue.admin.DeletedQueueCleaner;
import dev.tiller.queue.admin.KeyInspector;
import dev.tiller.queue.admin.KeyResolver;
import dev.tiller.queue.admin.MessagePeeker;
import dev.tiller.queue.admin.PurgeHandler;
import dev.tiller.queue.admin.QueuePurger;
import dev.tiller.queue.admin.QueueStatistics;
import dev.tiller.queue.admin.RedriveHandler;
import dev.tiller.queue.admin.RedriveMover;
import dev.tiller.queue.admin.StateLister;
import dev.tiller.queue.delivery.RunLoader;
import dev.tiller.queue.delivery.Subscriptions;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.enqueue.SendAdmission;
import dev.tiller.queue.enqueue.TransferReceiver;
import dev.tiller.queue.expiry.KeyActivity;
import dev.tiller.queue.expiry.MessageSweeper;
import dev.tiller.queue.expiry.StaleMessages;
import dev.tiller.queue.expiry.StateSweepScheduler;
import dev.tiller.queue.expiry.StateSweeper;
import dev.tiller.queue.idempotency.IdempotentSendHandler;
import dev.tiller.queue.idempotency.RecordTrimmer;
import dev.tiller.queue.lease.CommitHandler;
import dev.tiller.queue.lease.CommitWriter;
import dev.tiller.queue.lease.DeadLetterMover;
import dev.tiller.queue.lease.IsolationLocks;
import dev.tiller.queue.lease.LeaseHandler;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.lease.StateReader;
import dev.tiller.queue.merge.ShardAbsorber;
import dev.tiller.queue.merge.ShardRetirer;
import dev.tiller.queue.migration.LegacyDelayBarrier;
import dev.tiller.queue.migration.Migrations;
import dev.tiller.queue.ordering.IdleKeyEvictor;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyListener;
import dev.tiller.queue.ordering.KeyStates;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.LoadSampler;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.TailAdmitter;
import dev.tiller.queue.ordering.TailTrimmer;
import dev.tiller.queue.outbox.EpochGenerations;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.TransferSources;
import dev.tiller.queue.producer.Producers;
import dev.tiller.queue.quota.QuotaTracker;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.RowFilter;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableDescriptor;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.topic.ExcessDepthMonitor;
import dev.tiller.queue.topic.TopicExpander;
import dev.tiller.shard.Call;
import dev.tiller.shard.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Connects the parts of a queue service whose shard row has been read. */
final class QueueShard implements KeyListener {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final TailAdmitter tailAdmitter;
  private final TailTrimmer tailTrimmer;
  private final Outbox outbox;
  private final GrowthLimiter growth;
  private final TransferSources sources;
  private final MessageWriter writer;
  private final LegacyDelayBarrier legacyDelays;
  private final TransferReceiver transferReceiver;
  private final Producers producers;
  private final IdempotentSendHandler idempotentSends;
  private final LeaseTable leases;
  private final IsolationLocks isolationLocks;
  private final CommitWriter commitWriter;
  private final KeyStates states;
  private final CommitHandler commitHandler;
  private final DeadLetterMover deadLetterMover;
  private final Subscriptions subscriptions;
  private final CoalescingTimer tickTimer;
  private final CatalogBarrier catalogBarrier;
  private final MessageSweeper messageSweeper;
  private final ShardRetirer retirer;
  private final ShardAbsorber absorber;
  private final List<ShardComponent> components = new ArrayList<>();
  private final RequestHandlers handlers;

  QueueShard(
      ShardRuntime runtime,
      ShardMetadata metadata,
      LoadSampler loadSampler,
      RowFilter idempotencyFilter) {
    this.runtime = runtime;
    this.metadata = metadata;
    catalogBarrier = new CatalogBarrier(runtime, metadata);
    keys = new KeyTable(runtime, metadata, this);
    states = new KeyStates(runtime, keys);
    editor = new KeyEditor(runtime, metadata, keys, states, loadSampler);

    tailAdmitter = new TailAdmitter(runtime, keys, states, editor.getTails(), this);
    tailTrimmer = new TailTrimmer(runtime, keys, editor.getTails());
    outbox = new Outbox(runtime, metadata);
    sources = new TransferSources(runtime, metadata);
    absorber = new ShardAbsorber(runtime, metadata, sources);
    HoldTracker holds = new HoldTracker(runtime, outbox, sources);
    QuotaTracker quotas = new QuotaTracker(runtime, keys.getQueues());
    growth =
        new GrowthLimiter(
            runtime.store, runtime.range, outbox, holds, quotas, editor.getTimerRows());
    writer = new MessageWriter(runtime, metadata, keys, editor, outbox, growth);
    legacyDelays = new LegacyDelayBarrier(runtime, metadata);
    SendAdmission admission = new SendAdmission(runtime, keys.getQueues(), outbox, quotas);
    transferReceiver =
        new TransferReceiver(runtime, sources, outbox, holds, writer, admission, growth);
    TopicExpander topics = new TopicExpander(runtime, writer, admission, loadSampler);
    producers = new Producers(runtime, metadata, outbox, writer, admission, topics);

    RecordTrimmer recordTrimmer = new RecordTrimmer(runtime, metadata);
    idempotentSends =
        new IdempotentSendHandler(
            runtime,
            metadata,
            writer,
            admission,
            recordTrimmer,
            topics,
            keys.getQueues(),
            outbox,
            idempotencyFilter);

    leases = new LeaseTable(runtime, metadata, keys, editor, growth);
    isolationLocks = new IsolationLocks(runtime, keys, leases.getIsolatedAttempts());
    retirer = new ShardRetirer(runtime, metadata, this::deleteUnusedRows);
    KeyActivity activity = new KeyActivity(runtime);
    StateSweepScheduler stateSweeps = createStateSweeps(activity);
    commitWriter =
        new CommitWriter(
            runtime.store, keys, states, activity, leases, writer, outbox.getPrepares());
    commitHandler =
        new CommitHandler(runtime, keys, leases, commitWriter, writer, outbox, growth, topics);
    deadLetterMover =
        new DeadLetterMover(runtime, keys, editor, writer, growth, outbox.getMemory());
    StaleMessages staleMessages =
        new StaleMessages(runtime, keys, editor, writer, growth, outbox.getMemory(), holds);
    RunLoader loader = new RunLoader(runtime, keys, states, outbox, holds, staleMessages);
    subscriptions = new Subscriptions(runtime, keys, leases, loader);

    components.add(new IdleKeyEvictor(runtime, keys));
    Collections.addAll(components, tailAdmitter, tailTrimmer, producers.trimmer, producers.admin);
    Collections.addAll(components, admission, quotas, deadLetterMover, stateSweeps, recordTrimmer);
    components.add(new ExcessDepthMonitor(runtime, keys.getQueues(), admission));
    messageSweeper =
        new MessageSweeper(runtime, metadata, keys, tailAdmitter, editor.getTtls(), staleMessages);
    components.add(messageSweeper);
    addAdminComponents(holds, quotas, staleMessages);

    handlers = new RequestHandlers(runtime);
    registerHandlers();
    tickTimer = runtime.createTimer(this::onTick);
  }

  private StateSweepScheduler createStateSweeps(KeyActivity activity) {
    StateSweeper sweeper =
        new StateSweeper(
            runtime,
            metadata,
            keys,
            states,
            editor.getTails(),
            writer.getDelayedMessages(),
            activity);
    return new StateSweepScheduler(runtime, metadata, legacyDelays, sweeper);
  }

  /** Deletes the rows that would keep a shard without queues from merging. */
  private void deleteUnusedRows() {
    producers.trimmer.trimShardSessions();
    isolationLocks.deleteEndedLocks();
  }

  /** Adds the last components. */
  private void addAdminComponents(
      HoldTracker holds, QuotaTracker quotas, StaleMessages staleMessages) {
    components.add(new QueueStatistics(runtime, metadata, keys, outbox, subscriptions));
    QueuePurger purger =
        new QueuePurger(runtime, writer.getDelayedMessages(), keys, editor, leases, growth, outbox);
    components.add(new MessagePeeker(runtime, keys, holds, outbox));
    components.add(
        new KeyInspector(runtime, metadata, keys, outbox, holds, writer.getDelayedMessages()));
    components.add(new StateLister(runtime, outbox));
    components.add(new KeyResolver(runtime, keys, editor, growth));
    components.add(new PurgeHandler(runtime, metadata, outbox, purger));
    RedriveMover redriveMover =
        new RedriveMover(
            runtime, keys, editor, tailAdmitter, writer, outbox, holds, growth, staleMessages);
    components.add(new RedriveHandler(runtime, metadata, outbox, redriveMover));

    // The cleaner needs the tables of all other components.
    List<TableDescriptor> tables = new ArrayList<>(Tables.CORE_TABLES);
    components.forEach(component -> tables.addAll(component.getTables()));
    quotas.addTables(tables);
    components.add(
        new DeletedQueueCleaner(
            runtime, metadata, keys.getQueues(), purger, subscriptions, tables));
  }

  private void registerHandlers() {
    LeaseHandler leaseHandler = new LeaseHandler(runtime, keys, leases, outbox.getPrepares());
    handlers.addHandler(BodyCase.TRANSFER, this::handleTransfer);
    handlers.addHandler(BodyCase.NACK, leaseHandler::onNack);
    handlers.addHandler(BodyCase.RENEW, leaseHandler::onRenew);
    handlers.addHandler(BodyCase.SUBSCRIBE, subscriptions::onSubscribe);
    handlers.addHandler(BodyCase.OPEN_SESSION, producers.sessionHandler::onOpenSession);
    handlers.addHandler(BodyCase.CLOSE_SESSION, producers.sessionHandler::onCloseSession);
    EpochGenerations generations = new EpochGenerations(runtime.store, outbox, sources);
    handlers.addHandler(
        BodyCase.LOG_CATALOG_VERSION,
        call ->
            catalogBarrier.onLogCatalogVersion(
                call,
                (unused, answer) ->
                    generations.applyGenerations(
                        call, () -> messageSweeper.runAfterTtlRemovals(answer))));
    handlers.addHandler(BodyCase.READ_STATE, new StateReader(runtime, outbox)::onReadState);
    components.forEach(component -> component.registerHandlers(handlers));
  }

  /** Reads the only tables that must be in memory, then runs {@code onRecovered}. */
  void recoverState(Runnable onRecovered) {
    DependentTask recovery = new DependentTask();
    recovery.addDependency();
    outbox.recoverRecords(commitWriter::recoverPreparedCommit, recovery::resolveDependency);
    recovery.addDependency();
    sources.recoverWatermarks(recovery::resolveDependency);
    recovery.addDependency();
    metadata.getIssuers().getArchive().recoverIssuers(recovery::resolveDependency);
    components.forEach(component -> component.recoverState(recovery));
    recovery.start(
        () -> {
          writer.getDelayedMessages().resumeQueues();
          Migrations.startMigrations(runtime, writer, outbox, legacyDelays);
          keys.resumeTimers();
          tickTimer.scheduleWithin(runtime.timing.tickMs());
          onRecovered.run();
        });
  }

  /**
   * Returns whether {@code call} must be served before the recovery ends. Two shards whose
   * recoveries wait for their outboxes to drain may be each other's destinations.
   */
  boolean isServedDuringRecovery(Call call) {
    return outbox.isRecoveryDelayed()
        && sources.isRecovered()
        && (call.getBody() instanceof TransferView
            || call.getRequest().getTransfer().hasQueryWatermark());
  }

  void handleSend(Call call, boolean throttled, Runnable onReleased) {
    if (IdempotentSends.isIdempotent(call.getSend())) {
      idempotentSends.onSend(call, throttled, onReleased);
    } else {
      producers.sendHandler.onSend(call, throttled, onReleased);
    }
  }

  /** Handles any call but a send. */
  void handleCall(Call call) {
    switch (call.getBody().getType()) {
      case COMMIT -> commitHandler.onCommit(call);
      case UPDATE_SUBSCRIPTION -> subscriptions.onUpdateSubscription(call);
      case STORE_RECORDS -> handleTransfer(call);
      default -> handlers.handleCall(call);
    }
  }

  void beforeSeal() {
    states.prefetchDeferredKeys();
    subscriptions.beforeSeal();
    components.forEach(ShardComponent::beforeSeal);
    keys.writeDirtyRows();
    outbox.beforeSeal();
    retirer.beforeSeal();
    metadata.writeRow();
    absorber.beforeSeal();
    editor.publishMetrics();
    leases.publishMetrics();
    runtime.batchGate.beforeSeal();
  }

  CatalogBarrier getCatalogBarrier() {
    return catalogBarrier;
  }

  Outbox getOutbox() {
    return outbox;
  }

  /** Returns whether {@link #writeSplit} is possible now. If not, it may be a moment later. */
  boolean isReadyToSplit(List<Long> splitKeys) {
    // Collecting the queues first starts all their reads together.
    List<QueueState> queues = splitKeys.stream().map(this::getSplitQueue).toList();
    boolean ready = queues.stream().allMatch(QueueState::isLoaded);
    for (ShardComponent component : components) {
      ready &= component.isReadyToSplit(splitKeys);
    }
    return ready && outbox.isEmpty();
  }

  TailTrimmer getTailTrimmer() {
    return tailTrimmer;
  }

  /** Returns the size of the rows of {@link #writeSplit} whose number has no small bound. */
  long estimateBytesPerChild() {
    return sources.estimateChildBytes() + metadata.getIssuers().getArchive().estimateChildBytes();
  }

  /** Writes the rows that the children inherit, and ends the subscriptions. */
  void writeSplit(List<Long> splitKeys) {
    subscriptions.failAll(
        Failures.create(FailureCode.WRONG_SHARD, "shard " + runtime.shardId + " has split"));
    long endKey = runtime.range.end();
    for (long splitKey : Lists.reverse(splitKeys)) {
      KeyRange childRange = new KeyRange(splitKey, endKey);
      components.forEach(component -> component.writeChildRows(childRange));
      keys.getQueues()
          .writeChildRow(getSplitQueue(splitKey), childRange, metadata.getRow().getNextNumber());
      sources.writeChildRows(splitKey, metadata.getRow().getNextOutboxPosition());
      metadata.writeChildRow(childRange);
      endKey = splitKey;
    }
  }

  @Override
  public void onQueueChanged(QueueState queue) {
    subscriptions.onQueueChanged(queue);
  }

  @Override
  public void onTailChanged(QueueState queue) {
    tailAdmitter.requestAdmission(queue);
  }

  @Override
  public void onKeyTaken(KeyEntry entry) {
    tailAdmitter.onKeyTaken(entry);
  }

  @Override
  public void onLeaseLoaded(KeyEntry entry) {
    leases.indexLease(entry);
    if (subscriptions.isLostGrant(requireNonNull(entry.getLease()))) {
      leases.revokeLease(entry);
    }
  }

  @Override
  public void onLeaseDue(KeyEntry entry) {
    Lease lease = entry.getLease();
    leases.expireLeaseIfDue(entry);
    if (lease != null && entry.getLease() == null) {
      subscriptions.onLeaseExpired(lease);
    }
  }

  @Override
  public void onKeyParked(KeyEntry entry) {
    deadLetterMover.onKeyParked(entry);
  }

  private void handleTransfer(Call call) {
    if (call.getPrincipal().isBroker()) {
      dispatchTransfer(TransferCall.acceptCall(call, runtime.store.getCutClock()));
    } else {
      call.fail(FailureCode.PERMISSION_DENIED, "only a broker may make a transfer");
    }
  }

  private void dispatchTransfer(Call call) {
    TransferRequest request = call.getRequest().getTransfer();
    if (call.getBody() instanceof TransferView transfer) {
      transferReceiver.onStoreRecords(call, transfer);
    } else if (request.hasReserveDeliveries()) {
      subscriptions.onReserveDeliveries(call, request.getReserveDeliveries());
    } else if (request.hasAcquireIsolationLock()) {
      isolationLocks.onAcquireLock(call, request.getAcquireIsolationLock());
    } else if (request.hasCheckIsolationClaim()) {
      isolationLocks.onCheckClaim(call, request.getCheckIsolationClaim());
    } else if (request.hasRetireShard()) {
      retirer.onRetireShard(call);
    } else if (request.hasAbsorbShards()) {
      absorber.onAbsorbShards(call);
    } else if (request.hasCheckMigrationKey()) {
      legacyDelays.onCheckMigration(call, request.getCheckMigrationKey());
    } else {
      transferReceiver.onTransfer(call);
    }
  }

  private QueueState getSplitQueue(long splitKey) {
    return keys.getQueues().getQueue(RouteKeys.getQueueId(splitKey));
  }

  private void onTick() {
    metadata.advanceTickClock();
    leases.onTick();
    runtime.flows.onTick();
    growth.onTick(runtime.timing.tickMs());
    components.forEach(ShardComponent::onTick);
    tickTimer.scheduleWithin(runtime.timing.tickMs());
  }
}
