package dev.tiller.simulator.cluster;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import dev.tiller.broker.Broker;
import dev.tiller.broker.BrokerEnvironment;
import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.StorageHangException;
import dev.tiller.replication.list.ListReader;
import dev.tiller.replication.list.ValueReader;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.network.SimulatedNetwork;
import dev.tiller.simulator.runtime.Hardware;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.FlushPacer;
import dev.tiller.storage.wal.RecordHandler;
import dev.tiller.storage.wal.WalEnvironment;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.ClientLimits;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, and the production broker that currently runs on it, if any. */
public final class SimulatedBroker {
  /** What the brokers of one simulation share. */
  public record SharedEnvironment(
      Scheduler scheduler,
      SimulatedNetwork network,
      BrokerSettings settings,
      MeterRegistry meters,
      MemoryBackupLocation backups) {
    /** Starts without backups. */
    public SharedEnvironment(
        Scheduler scheduler,
        SimulatedNetwork network,
        BrokerSettings settings,
        MeterRegistry meters) {
      this(scheduler, network, settings, meters, new MemoryBackupLocation());
    }
  }

  private static final int LOOP_WAKEUP_NANOS = 100_000;
  private static final int RESTART_AFTER_HALT_MS = 700;

  /** Fixed, so that a run does not depend on the machine. */
  private static final ClientLimits CLIENT_LIMITS = ClientLimits.forResources(1 << 30, 65_536);

  private final SharedEnvironment shared;
  private final Scheduler scheduler;
  private final Supplier<BrokerIdentity> identity;
  private final SimulatedDisk disk;
  private final List<SimulatedThread> diskThreads = new ArrayList<>();
  private final List<SimulatedThread> readThreads = new ArrayList<>();
  private final @Nullable Hardware hardware;
  private final List<SimulatedThread> loops = new ArrayList<>();
  private SimulatedProcess process;
  private @Nullable Broker broker;
  private @Nullable WriteAheadLog wal;
  private @Nullable SimulatedThread storeThread;
  private boolean hasStalledStorage;
  private int hangHaltCount;
  private boolean removed;
  private int quarantineCount;

  /** Creates a machine that reads {@code identity} at each start. */
  SimulatedBroker(SharedEnvironment shared, String host, Supplier<BrokerIdentity> identity) {
    this(shared, host, identity, null);
  }

  /** Creates a machine. Without {@code hardware}, tasks take no time and disk delays are random. */
  public SimulatedBroker(
      SharedEnvironment shared, String host, BrokerIdentity identity, @Nullable Hardware hardware) {
    this(shared, host, () -> identity, hardware);
  }

  private SimulatedBroker(
      SharedEnvironment shared,
      String host,
      Supplier<BrokerIdentity> identity,
      @Nullable Hardware hardware) {
    this.hardware = hardware;
    this.shared = shared;
    this.scheduler = shared.scheduler();
    this.identity = identity;
    disk = new SimulatedDisk(scheduler);
    process = new SimulatedProcess(scheduler, host);
    process.kill();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public List<SimulatedThread> getLoops() {
    return loops;
  }

  /** Returns whether the broker has learned that it was removed from the cluster. */
  public boolean isRemoved() {
    return removed;
  }

  /** Returns the running broker, or null. */
  public @Nullable Broker findBroker() {
    return process.isAlive() ? broker : null;
  }

  /** Returns the checkpointed rows of the running broker, with the values that are in its WAL. */
  CheckpointReader getStoredRows() {
    return new ListReader(disk.getStore(), new ValueReader(Objects.requireNonNull(wal), () -> {}));
  }

  /** Returns the disk as a tool opens it while the broker is stopped. */
  public HostStorage createStorage() {
    return new Storage();
  }

  /** Starts a process unless one is running. */
  public void startProcess() {
    if (process.isAlive() || removed) {
      return;
    }
    scheduler.writeTrace(() -> "start " + this);
    process = new SimulatedProcess(scheduler, process.getHost(), hardware);
    diskThreads.clear();
    loops.clear();
    while (loops.size() < shared.settings().loopCount()) {
      loops.add(process.createThread(LOOP_WAKEUP_NANOS));
    }
    storeThread = createDiskThread();
    hasStalledStorage = false;
    BrokerEnvironment environment =
        new BrokerEnvironment(
            List.copyOf(loops),
            hardware == null ? loops.get(0) : process.createThread(LOOP_WAKEUP_NANOS),
            shared.network(),
            CLIENT_LIMITS,
            storeThread,
            createReadExecutor(),
            process.createThread(LOOP_WAKEUP_NANOS),
            createBackupExecutor(),
            process.createThread(LOOP_WAKEUP_NANOS),
            new Storage(),
            storage -> shared.backups(),
            scheduler.getRandom().split(),
            shared.meters(),
            this::onFatalError,
            this::onRemoved);
    try {
      broker = Broker.start(identity.get(), shared.settings(), environment);
    } catch (StorageException exception) {
      onFatalError(exception);
    }
  }

  /** Kills the process, if one is running. */
  public void crashProcess(boolean powerLost) {
    scheduler.writeTrace(() -> (powerLost ? "power loss " : "crash ") + this);
    process.kill();
    shared.network().disconnectProcess(process, powerLost);
    disk.applyCrash(powerLost);
  }

  /** Cuts the power and flips a bit in a recent WAL record of a shard. */
  public void damageWalRecord(int shardId) {
    crashProcess(true);
    disk.damageWalRecord(shardId, shared.settings().wal());
  }

  /** Delays every further disk operation of the current process. */
  public void setDiskDelayMs(int delayMs) {
    hasStalledStorage |= delayMs >= ReplicaManager.STORAGE_HANG_TIMEOUT_MS;
    diskThreads.forEach(thread -> thread.setDelayMs(delayMs));
  }

  /** Delays everything that this machine sends to others. */
  public void setNetworkDelayMs(int delayMs) {
    shared.network().setSendDelayMs(process.getHost(), delayMs);
  }

  /** Blocks one of the threads that use the disk. */
  public void stallDisk(long durationMs) {
    scheduler.drawElement(diskThreads).stallForMs(durationMs);
  }

  /** Delays every further read of rows by the current process. */
  public void setReadDelayMs(int delayMs) {
    readThreads.forEach(thread -> thread.setDelayMs(delayMs));
  }

  /** Blocks the reads of rows, while the log and checkpoints continue. */
  public void stallReads(long durationMs) {
    hasStalledStorage = true;
    readThreads.forEach(thread -> thread.stallForMs(durationMs));
  }

  /** Blocks the writes of the checkpoint store, while the log and reads continue. */
  public void stallStore(long durationMs) {
    hasStalledStorage = true;
    Objects.requireNonNull(storeThread).stallForMs(durationMs);
  }

  /** Returns how often a process has halted for a stall of its store or reads. */
  public int getHangHaltCount() {
    return hangHaltCount;
  }

  @Override
  public String toString() {
    return process.getHost();
  }

  private Executor createReadExecutor() {
    int threadCount = hardware == null ? 1 : shared.settings().readThreadCount();
    readThreads.clear();
    Stream.generate(this::createDiskThread).limit(threadCount).forEach(readThreads::add);
    Iterator<SimulatedThread> threads = Iterators.cycle(List.copyOf(readThreads));
    return task -> threads.next().execute(task);
  }

  /** Creates its thread at the first task, so that a run without backups draws nothing for it. */
  private Executor createBackupExecutor() {
    Supplier<SimulatedThread> thread = Suppliers.memoize(this::createDiskThread);
    return task -> thread.get().execute(task);
  }

  private SimulatedThread createDiskThread() {
    SimulatedThread thread =
        process.createThread(
            hardware != null
                ? LOOP_WAKEUP_NANOS
                : scheduler.drawValue(300_000, 2_000_000, 8_000_000));
    diskThreads.add(thread);
    return thread;
  }

  private void onFatalError(Throwable error) {
    if (error instanceof StorageHangException && hasStalledStorage) {
      hangHaltCount++;
    } else if (!disk.explainsError(error)) {
      scheduler.reportFailure(error);
    }
    scheduler.addCount("broker.halt", 1);
    crashProcess(true);
    scheduler.scheduleAfterMs(RESTART_AFTER_HALT_MS, this::startProcess);
  }

  private void onRemoved() {
    removed = true;
    scheduler.addCount("broker.removal", 1);
    scheduler.scheduleAfterMs(1, () -> crashProcess(false));
  }

  private final class Storage implements HostStorage {
    @Override
    public FileSystem openWalFileSystem() {
      return disk.getFileSystem();
    }

    @Override
    public WriteAheadLog openWal(FileSystem fileSystem, RecordHandler replayHandler) {
      WalEnvironment environment =
          new WalEnvironment(
              fileSystem,
              createDiskThread(),
              createDiskThread(),
              FlushPacer.NONE,
              shared.meters(),
              SimulatedBroker.this::onFatalError);
      WriteAheadLog opened =
          WriteAheadLog.open(shared.settings().wal(), environment, replayHandler);
      wal = opened;
      return opened;
    }

    @Override
    public CheckpointSnapshot openReadOnlyStore() {
      return disk.getStore().openSnapshot();
    }

    @Override
    public CheckpointStore openCheckpointStore() {
      return disk.getStore();
    }

    @Override
    public CheckpointStore createReplacementStore() {
      return disk.createReplacementStore();
    }

    @Override
    public void installReplacementStore() {
      disk.installReplacementStore();
    }

    @Override
    public void deleteReplacedStore() {}

    @Override
    public int countQuarantinedStores() {
      return quarantineCount;
    }

    @Override
    public void quarantine() {
      if (!disk.hadBitFlipped()) {
        scheduler.reportViolation(
            process.getHost() + " quarantined a disk that was never corrupted");
      }
      scheduler.addCount("broker.quarantine", 1);
      quarantineCount++;
      disk.eraseData();
    }
  }
}
