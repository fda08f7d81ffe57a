package dev.tiller.verifier.recording;

import static dev.tiller.verifier.recording.RecordedEvent.Answer.REFUSED;
import static dev.tiller.verifier.recording.RecordedEvent.Answer.SUCCEEDED;
import static dev.tiller.verifier.recording.RecordedEvent.Answer.UNKNOWN;
import static dev.tiller.verifier.recording.RecordedEvent.NO_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.Verdict;
import dev.tiller.verifier.workload.TrafficModel;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
  private static final long KEY = Item.encodeAddress(0, 0, 1);
  private static final long OUTPUT_KEY = Item.encodeAddress(1, 0, 1);
  private static final long NO_KEY = Item.encodeAddress(0, 0, TrafficModel.UNKEYED);

  private final HistoryCheck check = new HistoryCheck();
  private long timeNanos;
  private long lastId = 100;
  private long sessionId = 1;

  @Test
  void unknownOperationsMayOrMayNotTakeEffect() {
    sendMessage(KEY, UNKNOWN);
    Item message = sendMessage(KEY, UNKNOWN);
    commitMessage(message, NO_STATE, UNKNOWN, createItem(OUTPUT_KEY));
    Item output = createItem(OUTPUT_KEY);
    long state = commitMessage(message, NO_STATE, UNKNOWN, output);
    long outputState = commitMessage(output, NO_STATE, SUCCEEDED);
    commitMessage(sendMessage(NO_KEY, SUCCEEDED), NO_STATE, UNKNOWN);

    assertThat(finishHistory(state, outputState).violations()).isEmpty();
  }

  @Test
  void savedMessageWithoutACommitIsLostAndNamed() {
    Item message = sendMessage(KEY, SUCCEEDED);

    Verdict verdict = finishHistory(NO_STATE, NO_STATE);

    assertThat(verdict.lost()).isEqualTo(1);
    assertThat(verdict.violations()).singleElement().asString().contains("" + message.number());
  }

  @Test
  void outputOfAnUnansweredButEffectiveCommitMustTakeEffect() {
    long state =
        commitMessage(sendMessage(KEY, SUCCEEDED), NO_STATE, UNKNOWN, createItem(OUTPUT_KEY));

    assertThat(finishHistory(state, NO_STATE).lost()).isEqualTo(1);
  }

  @Test
  void secondEffectiveCommitIsADuplicate() {
    Item message = sendMessage(KEY, SUCCEEDED);
    long state = commitMessage(message, commitMessage(message, NO_STATE, UNKNOWN), SUCCEEDED);

    assertThat(finishHistory(state, NO_STATE).duplicated()).isEqualTo(1);
  }

  @Test
  void resendThatIsSavedAgainIsADuplicate() {
    Item message = sendMessage(KEY, SUCCEEDED);
    addEvent(new RecordedEvent.ResendUndetected(message.number()));

    assertThat(finishHistory(commitInOrder(message), NO_STATE).duplicated()).isEqualTo(1);
  }

  @Test
  void refusedSendThatIsDeliveredIsAViolation() {
    assertThat(finishHistory(commitInOrder(sendMessage(KEY, REFUSED)), NO_STATE).violations())
        .isNotEmpty();
  }

  @Test
  void rejectedCommitThatTakesEffectIsAViolation() {
    long state = commitMessage(sendMessage(KEY, SUCCEEDED), NO_STATE, REFUSED);

    assertThat(finishHistory(state, NO_STATE).violations()).isNotEmpty();
  }

  @Test
  void changedPayloadIsAViolation() {
    Item message = sendMessage(KEY, UNKNOWN);
    long state = commitInOrder(new Item(KEY, message.number(), message.checksum() + 1));

    assertThat(finishHistory(state, NO_STATE).violations()).isNotEmpty();
  }

  @Test
  void commitThatReadsAStaleStateIsAMismatch() {
    commitMessage(sendMessage(KEY, SUCCEEDED), NO_STATE, SUCCEEDED);
    long state = commitMessage(sendMessage(KEY, SUCCEEDED), NO_STATE, SUCCEEDED);

    assertThat(finishHistory(state, NO_STATE).stateMismatches()).isPositive();
  }

  @Test
  void concurrentSendsOfOneSessionKeepTheirOrder() {
    Item first = sendMessage(KEY, UNKNOWN);
    Item second = sendMessage(KEY, UNKNOWN);

    assertThat(finishHistory(commitInOrder(second, first), NO_STATE).reordered()).isPositive();
  }

  @Test
  void savedSendPrecedesALaterSendOfAnotherSession() {
    Item first = sendMessage(KEY, SUCCEEDED);
    sessionId++;
    Item second = sendMessage(KEY, SUCCEEDED);

    assertThat(finishHistory(commitInOrder(second, first), NO_STATE).reordered()).isPositive();
  }

  @Test
  void outputsOfSuccessiveCommitsKeepTheirOrder() {
    Item first = createItem(OUTPUT_KEY);
    Item second = createItem(OUTPUT_KEY);
    long state = commitMessage(sendMessage(KEY, SUCCEEDED), NO_STATE, UNKNOWN, first);
    state = commitMessage(sendMessage(KEY, SUCCEEDED), state, UNKNOWN, second);

    assertThat(finishHistory(state, commitInOrder(second, first)).reordered()).isPositive();
  }

  @Test
  void consequenceOfOneOutputCannotOvertakeAnotherOutputOfTheSameCommit() {
    Item overtaken = createItem(OUTPUT_KEY);
    Item sibling = createItem(NO_KEY);
    Item consequence = createItem(OUTPUT_KEY);
    long state = commitMessage(sendMessage(KEY, SUCCEEDED), NO_STATE, UNKNOWN, overtaken, sibling);
    commitMessage(sibling, NO_STATE, SUCCEEDED, consequence);

    assertThat(finishHistory(state, commitInOrder(consequence, overtaken)).reordered())
        .isPositive();
  }

  private Item createItem(long address) {
    return new Item(address, ++lastId, 0);
  }

  private Item sendMessage(long address, Answer answer) {
    Item message = createItem(address);
    addEvent(new RecordedEvent.SendInvoked(sessionId, message));
    addEvent(new RecordedEvent.SendCompleted(message.number(), answer));
    return message;
  }

  /** Returns the ID of the state that the commit writes. */
  private long commitMessage(Item message, long readStateId, Answer answer, Item... outputs) {
    long id = ++lastId;
    addEvent(new RecordedEvent.Delivered(id, message, id, readStateId, 0, 0));
    addEvent(new RecordedEvent.CommitInvoked(id, List.of(outputs)));
    addEvent(new RecordedEvent.CommitCompleted(id, answer));
    return id;
  }

  private long commitInOrder(Item... messages) {
    long stateId = NO_STATE;
    for (Item message : messages) {
      stateId = commitMessage(message, stateId, SUCCEEDED);
    }
    return stateId;
  }

  private Verdict finishHistory(long stateId, long outputStateId) {
    addEvent(new RecordedEvent.FinalState(KEY, stateId));
    addEvent(new RecordedEvent.FinalState(OUTPUT_KEY, outputStateId));
    return check.computeVerdict();
  }

  private void addEvent(RecordedEvent event) {
    check.addEvent(event, ++timeNanos);
  }
}
