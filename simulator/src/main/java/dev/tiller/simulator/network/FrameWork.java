package dev.tiller.simulator.network;

import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.Work;

/** The work that a frame causes for its sender, and again for its receiver. */
record FrameWork(int sizeBytes, int messageCount) {
  static FrameWork measureFrame(SentFrame frame) {
    int messageCount = 0;
    for (Request request : frame.parseRequests()) {
      messageCount += countMessages(request);
    }
    for (Response response : frame.parseResponses()) {
      for (Grant grant : response.getDeliveries().getGrantsList()) {
        messageCount += grant.getMessagesCount();
      }
    }
    return new FrameWork(frame.bytes().size(), messageCount);
  }

  void chargeRunningTask(Scheduler scheduler) {
    scheduler.chargeWork(Work.FRAME, 1);
    scheduler.chargeWork(Work.NETWORK_BYTE, sizeBytes);
    scheduler.chargeWork(Work.MESSAGE, messageCount);
  }

  private static int countMessages(Request request) {
    return request.getSend().getMessagesCount()
        + request.getCommit().getMessageCount()
        + request.getCommit().getOutputsCount()
        + request.getTransfer().getStoreRecords().getRecordsCount();
  }
}
