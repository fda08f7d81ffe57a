package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import dev.tiller.junit.TillerExtension;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TillerExtension.class)
@Timeout(60)
class BookingServiceTest {
  @Test
  void escalatesOnlyTheUnconfirmedBooking(TillerClient client)
      throws IOException, InterruptedException {
    assertThat(BookingService.runBooking(client, true))
        .isEqualTo(Map.of("booking.tracking", "booked, confirmed", "booking.billing", "confirmed"));
    assertThat(BookingService.runBooking(client, false))
        .isEqualTo(Map.of("booking.tracking", "booked, escalated", "booking.support", "escalated"));
    assertThat(
            client
                .getAdminClient()
                .getMessageAdmin()
                .getQueueStats("booking.support")
                .join()
                .storedTotal())
        .isOne();
  }
}
