package dev.tiller.broker;

import dev.tiller.backup.LocationOpener;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A broker's threads, network, disk and randomness: real or simulated.
 *
 * @param loops own shards and connections; an exception from a task must halt the broker
 * @param controlLoop runs the control agent; it may be one of {@code loops}
 * @param checkpointExecutor runs blocking writes, one at a time
 * @param readExecutor runs blocking reads
 * @param diskMonitorExecutor measures the free disk space
 * @param backupExecutor runs the blocking tasks of backups and restores
 * @param planningExecutor runs the planner while this broker leads the controller
 * @param random used on every loop; it must not repeat its output after a restart
 * @param fatalErrorHandler halts the broker; called on any thread
 * @param removalHandler stops the broker after an operator removed it from the cluster
 */
public record BrokerEnvironment(
    List<EventLoop> loops,
    EventLoop controlLoop,
    Network network,
    ClientLimits clientLimits,
    Executor checkpointExecutor,
    Executor readExecutor,
    Executor diskMonitorExecutor,
    Executor backupExecutor,
    Executor planningExecutor,
    HostStorage storage,
    LocationOpener backupLocations,
    RandomGenerator random,
    MeterRegistry meterRegistry,
    Consumer<Throwable> fatalErrorHandler,
    Runnable removalHandler) {}
