package dev.tiller.queue;

import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.CutClock;
import dev.tiller.shard.Principal;

/**
 * Another shard's call, which exchanges cut numbers. The response gets the number of the moment at
 * which it is sent, because it may report writes that followed a later cut.
 */
final class TransferCall implements Call {
  private final Call call;
  private final CutClock cutClock;

  private TransferCall(Call call, CutClock cutClock) {
    this.call = call;
    this.cutClock = cutClock;
  }

  /** Raises {@code cutClock} to the request's number, and returns the call to handle. */
  static Call acceptCall(Call call, CutClock cutClock) {
    cutClock.raiseNumber(
        call.getBody() instanceof TransferView transfer
            ? transfer.header().cutNumber()
            : call.getRequest().getTransfer().getCutNumber());
    return new TransferCall(call, cutClock);
  }

  @Override
  public void respond(Response response) {
    respond(response.toBuilder());
  }

  @Override
  public void respond(Response.Builder response) {
    call.respond(response.setCutNumber(cutClock.getNumber()));
  }

  @Override
  public RequestBody getBody() {
    return call.getBody();
  }

  @Override
  public int getShardId() {
    return call.getShardId();
  }

  @Override
  public void releaseRequest() {
    call.releaseRequest();
  }

  @Override
  public boolean tryReserveWait() {
    return call.tryReserveWait();
  }

  @Override
  public Principal getPrincipal() {
    return call.getPrincipal();
  }

  @Override
  public void sendDeliveries(SubscriptionStatus status, EncodedGrants grants) {
    call.sendDeliveries(status, grants);
  }

  @Override
  public void setDisconnectHandler(Runnable handler) {
    call.setDisconnectHandler(handler);
  }
}
