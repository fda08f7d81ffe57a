package dev.tiller.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int REQUEST_BYTES = 1000;
  private static final int MAX_REQUEST_COUNT = 640;
  private static final Response SUCCESS = createSuccess(false);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final SendWindow window =
      new SendWindow(loop, RouterSettings.DEFAULT, MAX_REQUEST_COUNT * REQUEST_BYTES);
  private final List<ResponseHandler> unansweredRequests = new ArrayList<>();

  @BeforeEach
  void fillWindow() {
    window.awaitTurn(this::startRequest);
    loop.runUntilIdle();
    assertThat(unansweredRequests).hasSize(MAX_REQUEST_COUNT);
  }

  @Test
  void slowAnswersDoNotShrinkIt() {
    loop.advanceMs(1000);

    answerRequests(SUCCESS);

    assertThat(unansweredRequests).hasSize(MAX_REQUEST_COUNT);
  }

  @Test
  void throttledRoundTripHalvesItOnceAndSuccessesRestoreIt() {
    answerRequests(createSuccess(true));
    assertThat(unansweredRequests).hasSize(MAX_REQUEST_COUNT / 2);

    answerRequests(SUCCESS);
    answerRequests(SUCCESS);

    assertThat(unansweredRequests).hasSize(MAX_REQUEST_COUNT);
  }

  @Test
  void lastingRefusalsLimitTheRateOfRetries() {
    Response refusal = Failures.createResponse(FailureCode.OVERLOADED, "").build();
    int retryCount = 0;
    for (int timeMs = 0; timeMs < 2000; timeMs++) {
      retryCount += timeMs < 1000 ? 0 : unansweredRequests.size();
      answerRequests(refusal);
      loop.advanceMs(1);
    }

    assertThat(retryCount).isBetween(100, 120);
  }

  private void startRequest() {
    unansweredRequests.add(window.startRequest(REQUEST_BYTES, response -> {}));
    window.awaitTurn(this::startRequest);
  }

  private void answerRequests(Response response) {
    List<ResponseHandler> requests = List.copyOf(unansweredRequests);
    unansweredRequests.clear();
    requests.forEach(request -> request.onResponse(response));
    loop.runUntilIdle();
  }

  private static Response createSuccess(boolean throttled) {
    return Response.newBuilder().setSend(SendResult.newBuilder().setThrottled(throttled)).build();
  }
}
