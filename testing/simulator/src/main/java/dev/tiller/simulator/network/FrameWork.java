package dev.tiller.simulator.network;

import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.Work;

/** The work that a frame causes for its sender, and again for its receiver. */
record FrameWork(int sizeBytes, int messageCount) {
  static FrameWork measureFrame(SentFrame frame) {
    int messageCount = frame.decodeItems().stream().mapToInt(FrameWork::countMessages).sum();
    return new FrameWork(frame.bytes().size(), messageCount);
  }

  void chargeRunningTask(Scheduler scheduler) {
    scheduler.chargeWork(Work.FRAME, 1);
    scheduler.chargeWork(Work.NETWORK_BYTE, sizeBytes);
    scheduler.chargeWork(Work.MESSAGE, messageCount);
  }

  private static int countMessages(Object item) {
    if (item instanceof SendView send) {
      return send.messages().size();
    }
    if (item instanceof CommitView commit) {
      return commit.messageCount() + commit.outputs().size();
    }
    if (item instanceof TransferView transfer) {
      return transfer.records().size();
    }
    return item instanceof GrantView grant ? grant.messages().size() : 0;
  }
}
