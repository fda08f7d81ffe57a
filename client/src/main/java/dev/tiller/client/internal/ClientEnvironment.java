package dev.tiller.client.internal;

import dev.tiller.client.TillerClient;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything nondeterministic that a client uses.
 *
 * @param random used only on {@code loop}
 * @param secretRandom generates the secrets of tokens, on any thread
 * @param handlerExecutor the default executor of handlers that may block
 * @param callbackExecutor completes futures, and runs listeners and asynchronous handlers
 * @param isLoopThread whether the calling thread is the one of {@code loop}, which must not block
 * @param shutdown releases the threads; it runs on {@code loop} as the last step of closing
 */
public record ClientEnvironment(
    EventLoop loop,
    Network network,
    RandomGenerator random,
    RandomGenerator secretRandom,
    Executor handlerExecutor,
    CallbackExecutor callbackExecutor,
    BooleanSupplier isLoopThread,
    Runnable shutdown) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TillerClient.class);

  /** Creates an environment whose callbacks never block, and so run on the loop. */
  public ClientEnvironment(
      EventLoop loop,
      Network network,
      RandomGenerator random,
      Executor handlerExecutor,
      BooleanSupplier isLoopThread,
      Runnable shutdown) {
    this(
        loop,
        network,
        random,
        new SecureRandom(),
        handlerExecutor,
        Runnable::run,
        isLoopThread,
        shutdown);
  }

  /** Returns a copy whose secrets come from {@code random}, which only a simulation may use. */
  public ClientEnvironment withPredictableSecrets() {
    return new ClientEnvironment(
        loop, network, random, random, handlerExecutor, callbackExecutor, isLoopThread, shutdown);
  }

  /**
   * Starts an I/O thread, a callback thread, and a pool that grows to the number of handlers that
   * run at once.
   */
  public static ClientEnvironment startThreads(TlsContexts tls) {
    NettyTransport transport =
        new NettyTransport(
            "tiller-client", 1, tls, error -> LOGGER.error("Client task failed", error));
    HandlerPool handlerPool = new HandlerPool();
    CallbackThread callbackThread = new CallbackThread(transport.getLoops().get(0));
    return new ClientEnvironment(
        transport.getLoops().get(0),
        transport,
        new SplittableRandom(new SecureRandom().nextLong()),
        new SecureRandom(),
        handlerPool,
        callbackThread,
        transport::isLoopThread,
        () -> {
          // Interrupts the handlers that outlasted the close timeout.
          handlerPool.shutDown();
          callbackThread.shutDown();
          transport.close();
        });
  }
}
