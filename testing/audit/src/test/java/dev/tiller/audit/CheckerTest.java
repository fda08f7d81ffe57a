package dev.tiller.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.audit.History.Commit;
import dev.tiller.audit.History.FinalState;
import dev.tiller.audit.History.Lease;
import dev.tiller.audit.History.Outage;
import dev.tiller.audit.History.Output;
import dev.tiller.audit.History.Read;
import dev.tiller.audit.History.Release;
import dev.tiller.audit.History.Send;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test adds incorrect observations to a correct history. */
class CheckerTest {
  private static final String KEY = "source/0";
  private static final String OUTPUT_KEY = "sink/0";
  private static final String UNKEYED = Requests.formatKey(Requests.UNKEYED, null);

  private final History history = new History();
  private final Map<String, String> finalStates = new HashMap<>();
  private long token;

  CheckerTest() {
    addSend("a", KEY, 1, 10, History.OK);
    applyMessage("La", "a", KEY, 20, new Output("x", OUTPUT_KEY), new Output("y", OUTPUT_KEY));
  }

  @Test
  void acceptsCorrectHistory() {
    applyOutputs();
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsLostSendAndLostOutputs() {
    addSend("b", KEY, 2, 30, History.OK);
    assertThat(findViolations()).containsOnly(Promise.P1_NOT_LOST, Promise.P3_OUTPUTS_ONCE);
  }

  @Test
  void detectsMessageAppliedTwice() {
    applyMessage("La2", "a", KEY, 30);
    assertViolations(Promise.P2_STORED_ONCE, Promise.P3_STALE_LEASE, Promise.P4_PRODUCER_ORDER);
  }

  @Test
  void detectsLostCommitWithDeliveredOutputs() {
    finalStates.remove(KEY);
    assertViolations(
        Promise.P1_NOT_LOST,
        Promise.P3_COMMIT_APPLIED,
        Promise.P3_NO_UNCOMMITTED_OUTPUT,
        Promise.DELIVERED_STATE);
  }

  @Test
  void detectsAppliedRefusals() {
    addSend("a", KEY, 1, 10, "FENCED_EPOCH");
    history.add(new Commit("La", List.of(), 30, 31, History.EXPIRED));
    history.add(new Release("La", "nack OK"));
    assertViolations(Promise.P6_REFUSED_SEND, Promise.P6_REFUSED_COMMIT, Promise.P3_STALE_LEASE);
  }

  @Test
  void detectsReorderedSends() {
    addSend("b", KEY, 0, 1, History.OK);
    applyMessage("Lb", "b", KEY, 30);
    assertViolations(Promise.P4_PRODUCER_ORDER, Promise.P4_REAL_TIME_ORDER);
  }

  @Test
  void detectsReorderedOutputs() {
    applyMessage("Ly", "y", OUTPUT_KEY, 30);
    applyMessage("Lx", "x", OUTPUT_KEY, 40);
    assertThat(findViolations()).containsOnly(Promise.P4_OUTPUT_ORDER);
  }

  @Test
  void detectsPartlyVisibleCommit() {
    history.add(new Read(KEY, "La", 22, 23));
    addSend("b", KEY, 2, 12, History.OK);
    applyMessage("Lb", "b", KEY, 24);
    applyMessage("Lx", "x", OUTPUT_KEY, 26);
    addSend("c", OUTPUT_KEY, 3, 30, History.OK);
    applyMessage("Lc", "c", OUTPUT_KEY, 40);
    applyMessage("Ly", "y", OUTPUT_KEY, 50);
    assertThat(findViolations())
        .containsOnly(
            Promise.TOGETHER_STATE_READ, Promise.TOGETHER_NEXT_DELIVERY, Promise.TOGETHER_OUTPUT);
  }

  @Test
  void detectsSuccessDuringOutage() {
    history.add(new Outage(5, 15));
    assertViolations(Promise.P5_MINORITY_REFUSES);
  }

  @Test
  void detectsStaleReadAfterOutputDelivery() {
    history.add(new Read(KEY, History.NO_STATE, 90, 91));
    assertViolations(Promise.LINEARIZABLE_READ);
  }

  @Test
  void detectsRepeatedTokenAndChangedMessageId() {
    history.add(new Lease("La2", "a", KEY, "other", token, 2, History.NO_STATE, false, 20, 21));
    assertViolations(Promise.FENCING_TOKEN, Promise.MESSAGE_ID);
  }

  @Test
  void detectsDecreasingToken() {
    token = -5;
    addSend("b", KEY, 2, 12, History.OK);
    applyMessage("Lb", "b", KEY, 30);
    assertViolations(Promise.FENCING_TOKEN);
  }

  @Test
  void detectsEarlyDelivery() {
    history.add(new Send("b", KEY, "producer", 2, 1000, 12, 13, History.OK));
    applyMessage("Lb", "b", KEY, 30);
    assertViolations(Promise.DELAY);
  }

  @Test
  void detectsUnsentMessageAndExcessAttempt() {
    history.add(new Lease("Lb", "b", "failing/0", "b", 1, 3, History.NO_STATE, false, 20, 21));
    assertViolations(Promise.DELIVERED_CONTENT, Promise.DEAD_LETTER);
  }

  @Test
  void detectsIncorrectProbeReplyButIgnoresUnknownOutcome() {
    history.addProbe(Promise.P2_FENCED_EPOCH, "b", "FENCED_EPOCH", History.OK);
    history.addProbe(Promise.P2_SEQUENCE_GAP, "c", "SEQUENCE_GAP", History.UNKNOWN);
    assertViolations(Promise.P2_FENCED_EPOCH);
  }

  @Test
  void acceptsUnkeyedMessageWhoseOutputApplies() {
    addSend("b", UNKEYED, 2, 30, History.OK);
    applyUnkeyedMessage("Lb", "b", 40);
    assertViolations();
  }

  @Test
  void detectsLostAndRepeatedUnkeyedMessages() {
    addSend("b", UNKEYED, 2, 30, History.OK);
    addSend("c", UNKEYED, 3, 30, History.OK);
    applyUnkeyedMessage("Lb", "b", 40);
    applyUnkeyedMessage("Lb2", "b", 50);
    assertViolations(Promise.P1_NOT_LOST, Promise.P2_STORED_ONCE, Promise.P3_STALE_LEASE);
  }

  private void applyUnkeyedMessage(String leaseId, String body, long timeNs) {
    Output output = new Output(body + ">" + leaseId, "sink/1");
    applyMessage(leaseId, body, UNKEYED, timeNs, output);
    finalStates.remove(UNKEYED);
    applyMessage(leaseId + ".0", output.body(), output.key(), timeNs + 5);
  }

  private void addSend(String body, String key, long index, long startNs, String outcome) {
    history.add(new Send(body, key, "producer", index, 0, startNs, startNs + 1, outcome));
  }

  private void applyMessage(
      String leaseId, String body, String key, long timeNs, Output... outputs) {
    history.add(
        new Lease(
            leaseId,
            body,
            key,
            body,
            ++token,
            1,
            finalStates.getOrDefault(key, History.NO_STATE),
            false,
            timeNs,
            timeNs));
    history.add(new Commit(leaseId, List.of(outputs), timeNs + 1, timeNs + 1000, History.OK));
    finalStates.put(key, leaseId);
  }

  private void applyOutputs() {
    applyMessage("Lx", "x", OUTPUT_KEY, 70);
    applyMessage("Ly", "y", OUTPUT_KEY, 80);
  }

  private void assertViolations(Promise... expected) {
    applyOutputs();
    assertThat(findViolations()).containsOnly(expected);
  }

  private Set<Promise> findViolations() {
    finalStates.forEach((key, state) -> history.add(new FinalState(key, state)));
    return Checker.checkHistory(history).getViolatedPromises();
  }
}
