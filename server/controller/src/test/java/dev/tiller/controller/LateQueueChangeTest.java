package dev.tiller.controller;

import static dev.tiller.controller.FakeCluster.createPutRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;

class LateQueueChangeTest {
  private final FakeCluster cluster = FakeCluster.startCluster(3, 1);

  @Test
  void updateThatChangesNothingInvalidatesAnEarlierTicketForItsSetting() {
    ControllerRequest.Builder protect =
        createPutRequest("q", QueueChanges.newBuilder().setDeletionProtection(true));
    ControllerRequest.Builder unprotect =
        createPutRequest("q", QueueChanges.newBuilder().setDeletionProtection(false));
    cluster.executeRequest(protect);
    Ticket ticket = fetchTicket(unprotect);

    assertThat(callOnce(protect, Ticket.getDefaultInstance()).hasFailure()).isFalse();
    assertThat(callOnce(unprotect, ticket).getFailure().getCode())
        .isEqualTo(FailureCode.STALE_TICKET);
  }

  @Test
  void declarationsOfOtherSettingsDoNotInvalidateATicket() {
    ControllerRequest.Builder declare =
        createPutRequest("q", QueueChanges.newBuilder().setLeaseMs(1000));
    ControllerRequest.Builder update =
        createPutRequest("q", QueueChanges.newBuilder().setMaxAttempts(3));
    cluster.executeRequest(declare);
    Ticket ticket = fetchTicket(update);
    cluster.executeRequest(declare);

    assertThat(callOnce(update, ticket).hasFailure()).isFalse();
  }

  @Test
  void lateCreationDoesNotRestoreADeletedQueue() {
    ControllerRequest.Builder create = createPutRequest("q", QueueChanges.newBuilder());
    Ticket ticket = fetchTicket(create);
    cluster.executeRequest(FakeCluster.createDeleteRequest("q", cluster.createQueue("q")));

    assertThat(callOnce(create, ticket).getFailure().getCode()).isEqualTo(FailureCode.STALE_TICKET);
  }

  @Test
  void lateDeletionDoesNotUndoALaterDeclaration() {
    ControllerRequest.Builder delete =
        FakeCluster.createDeleteRequest("q", cluster.createQueue("q"));
    Ticket ticket = fetchTicket(delete);

    cluster.executeRequest(createPutRequest("q", QueueChanges.newBuilder()));

    assertThat(callOnce(delete, ticket).getFailure().getCode()).isEqualTo(FailureCode.STALE_TICKET);
  }

  private Ticket fetchTicket(ControllerRequest.Builder request) {
    Response response = callOnce(request, Ticket.getDefaultInstance());
    assertThat(response.getFailure().hasTicket()).isTrue();
    return response.getFailure().getTicket();
  }

  private Response callOnce(ControllerRequest.Builder request, Ticket ticket) {
    return cluster.awaitResponse(
        cluster.startControllerAttempt(request, ticket, TestPrincipal.ADMIN));
  }
}
