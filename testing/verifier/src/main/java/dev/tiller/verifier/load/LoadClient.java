package dev.tiller.verifier.load;

import dev.tiller.client.TillerClient;
import dev.tiller.protocol.Limits;
import dev.tiller.verifier.measurement.Recorder;
import dev.tiller.verifier.verification.EffectSummary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * One {@link TillerClient} with the data that its callback thread owns, so that no commit takes a
 * lock. Other threads may read that data once the client's workers are closed.
 *
 * @param createdKeys the addresses of the keys whose first state this client committed
 * @param handlerTimer ends the handlers' waits
 */
@SuppressWarnings("ArrayRecordComponent") // payloadBuffer is scratch memory.
public record LoadClient(
    TillerClient client,
    Recorder recorder,
    EffectSummary commits,
    LongList createdKeys,
    byte[] payloadBuffer,
    HandlerTimer handlerTimer) {

  public static LoadClient create(
      TillerClient client, RunContext context, HandlerTimer handlerTimer) {
    return new LoadClient(
        client,
        new Recorder(context.plan().schedule()),
        context.part().createEffectSummary(),
        new LongArrayList(),
        new byte[Limits.MAX_BODY_BYTES],
        handlerTimer);
  }
}
