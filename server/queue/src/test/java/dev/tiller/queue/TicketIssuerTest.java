package dev.tiller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.TicketIssuer;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketIssuerTest {
  private final TicketIssuer<Integer> tickets =
      new TicketIssuer<>(new ManualEventLoop(), new SplittableRandom(1));

  @Test
  void writeInvalidatesTheTicketsOfItsObjectOnly() {
    Ticket ticket = tickets.issueTicket();
    tickets.recordWrite(1);

    assertThat(tickets.checkTicket(ticket, 1)).isNotNull();
    assertThat(tickets.checkTicket(ticket, 2)).isNull();
    assertThat(tickets.checkTicket(tickets.issueTicket(), 1)).isNull();
  }

  @Test
  void ticketStaysInvalidWhenItsObjectIsEvicted() {
    Ticket ticket = tickets.issueTicket();
    IntStream.range(0, 100_000).forEach(tickets::recordWrite);

    assertThat(tickets.checkTicket(ticket, 0)).isNotNull();
    assertThat(tickets.checkTicket(tickets.issueTicket(), 0)).isNull();
  }
}
