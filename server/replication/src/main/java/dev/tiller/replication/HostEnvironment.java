package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.ShardService;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * What a {@link ReplicaHost} needs from its broker.
 *
 * @param loops an exception that escapes from one of their tasks must halt the broker
 * @param checkpointExecutor runs blocking writes to the checkpoint store, one at a time
 * @param readExecutor runs blocking reads of the checkpoint store and the WAL
 * @param diskMonitorExecutor measures the free space, which must not wait for other work
 * @param random must not repeat its output after a restart
 * @param fatalErrorHandler halts the broker after a storage failure; called on any thread
 * @param serviceFactory creates the service of a shard that this broker has begun to lead
 * @param leaderChangeListener learns, on a shard's loop, that this broker has deposed its leader
 * @param localRecordValidator receives the stored local records before any file changes, and throws
 *     to prevent the start
 */
public record HostEnvironment(
    List<EventLoop> loops,
    Executor checkpointExecutor,
    Executor readExecutor,
    Executor diskMonitorExecutor,
    HostStorage storage,
    ReplicationSettings settings,
    RandomGenerator random,
    MeterRegistry meterRegistry,
    Consumer<Throwable> fatalErrorHandler,
    Function<ShardContext, ShardService> serviceFactory,
    PeerLink peerLink,
    Consumer<LeaderChange> leaderChangeListener,
    Consumer<Map<String, ByteString>> localRecordValidator) {}
