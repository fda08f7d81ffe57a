package dev.tiller.verifier.load;

import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.verification.EffectSummary;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.Operation;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the final state of each key that this part was the first to commit. In a correct run, each
 * key that has state is therefore read by exactly one part.
 */
final class StateReadBack {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateReadBack.class);
  private static final int MAX_READS_IN_FLIGHT = 2048;

  /** More reads from all parts together would only queue at the brokers until they time out. */
  private static final int MAX_TOTAL_READS_IN_FLIGHT = 65_536;

  private final RunContext context;
  private final List<LoadClient> clients;
  private final EffectSummary effects;

  StateReadBack(RunContext context, List<LoadClient> clients, EffectSummary effects) {
    this.context = context;
    this.clients = clients;
    this.effects = effects;
  }

  /** Sorts {@code addresses} and reads the state of each. */
  void readStates(long[] addresses, RequestPipeline.Runner runner) {
    // An address repeats if the outcome of the key's first commit was unknown.
    Arrays.parallelSort(addresses);
    LOGGER.info("Reading back the state of {} keys", addresses.length);
    runner.runAll(
        addresses.length,
        Math.min(MAX_READS_IN_FLIGHT, MAX_TOTAL_READS_IN_FLIGHT / context.part().count()),
        index ->
            index > 0 && addresses[(int) index] == addresses[(int) index - 1]
                ? CompletableFuture.completedFuture(true)
                : readState(clients.get((int) (index % clients.size())), addresses[(int) index]));
  }

  private CompletableFuture<?> readState(LoadClient client, long address) {
    return client
        .client()
        .getLowLevelClient()
        .readState(context.messages().getQueueName(address), MessageFactory.formatKey(address))
        .thenAccept(state -> state.ifPresent(bytes -> recordState(Item.ofState(address, bytes))));
  }

  private synchronized void recordState(Item state) {
    effects.recordOperation(Operation.ofReadBack(state));
  }
}
