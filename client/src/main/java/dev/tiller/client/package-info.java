/**
 * The Java client of Tiller. Start at {@link dev.tiller.client.TillerClient}.
 *
 * <p>Futures complete, and listeners run, on the client's callback thread. Code that blocks there
 * delays the other callbacks: pass an executor to the {@code ...Async} methods of {@link
 * java.util.concurrent.CompletableFuture} for slow work. A future that fails does so with a {@link
 * dev.tiller.client.TillerException}.
 */
package dev.tiller.client;
