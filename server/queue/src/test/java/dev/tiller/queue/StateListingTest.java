package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ListStates;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.testsupport.RecordingCall;
import org.junit.jupiter.api.Test;

class StateListingTest extends PreparedCommitFixture {
  @Test
  void listingWaitsForTheOutputsOfACommitThatDeletedAState() {
    worker.commit(leaseMessage("k"));
    destination.setReachable(false);
    worker.commit(
        leaseMessage("k", createMessage(BILLING, "b", "")).clearState().setDeleteState(true));

    RecordingCall listing =
        submitAdminRequest(
            ShardAdminRequest.newBuilder().setListStates(ListStates.getDefaultInstance()));

    assertThat(listing.isEnded()).isFalse();
    restoreDestination();
    assertThat(listing.getFinalResponse().hasShardAdmin()).isTrue();
    assertThat(listing.getFinalResponse().getShardAdmin().getStatesList()).isEmpty();
  }
}
