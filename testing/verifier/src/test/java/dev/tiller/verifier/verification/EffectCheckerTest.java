package dev.tiller.verifier.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.localcluster.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EffectCheckerTest {
  private static final int SKETCH_BYTES = 24 << 10;
  private static final int STATE_BYTES = 64;
  private static final int KEY_COUNT = 10;
  private static final int SOURCE_COUNT = 7;

  /** Messages whose IDs differ by this much have the same key and source. */
  private static final int ORDER_PERIOD = KEY_COUNT * SOURCE_COUNT;

  private final List<EffectSummary> parts =
      Stream.generate(() -> new EffectSummary(new ItemSketch(SKETCH_BYTES))).limit(3).toList();
  private final Map<Long, byte[]> states = new HashMap<>();
  private int operationCount;

  @Test
  void acceptsACorrectRunThatIsDividedAmongParts() throws IOException {
    sendMessages(50_000);
    IntStream.range(0, 50_000).forEach(this::commitMessage);

    assertThat(verifyRun()).isEqualTo(new Verdict(0, 0, 0, 0, List.of()));
  }

  @Test
  void namesALostAndADuplicatedMessageAlthoughTheTotalsMatch() throws IOException {
    sendMessages(50_000);
    IntStream.range(0, 50_000).map(id -> id == 123 ? 122 : id).forEach(this::commitMessage);

    Verdict verdict = verifyRun();

    assertThat(verdict.lost()).isEqualTo(1);
    assertThat(verdict.duplicated()).isEqualTo(1);
    assertThat(verdict.violations())
        .hasSize(2)
        .anyMatch(text -> text.matches("message 123 .*key 3.* never committed"))
        .anyMatch(text -> text.matches("message 122 .* more often than it was saved"));
  }

  @Test
  void countsEveryExtraCommitOfOneMessage() throws IOException {
    sendMessages(1);
    IntStream.range(0, 5).forEach(attempt -> commitMessage(0));

    assertThat(verifyRun().duplicated()).isEqualTo(4);
  }

  @Test
  void listsHundredsOfLostMessages() throws IOException {
    sendMessages(300);

    Verdict verdict = verifyRun();

    assertThat(verdict.lost()).isEqualTo(300);
    assertThat(verdict.violations()).isNotEmpty().allMatch(text -> text.startsWith("message "));
  }

  @Test
  void failsWhenMoreIsLostThanTheSketchCanList() throws IOException {
    sendMessages(20_000);

    Verdict verdict = verifyRun();

    assertThat(verdict.lost()).isEqualTo(20_000);
    assertThat(verdict.violations()).first().asString().contains("too many");
  }

  @Test
  void outputsOfUncertainCommitsThatTheSketchCannotListAreNoDuplicates() throws IOException {
    sendMessages(100);
    for (int id = 0; id < 100; id++) {
      List<Item> outputs =
          IntStream.range(200 * (id + 1), 200 * (id + 2))
              .mapToObj(EffectCheckerTest::createMessage)
              .toList();
      selectPart().recordUncertainOperation(new Operation(List.of(createMessage(id)), outputs));
      outputs.forEach(
          output -> selectPart().recordOperation(new Operation(List.of(output), List.of())));
    }

    Verdict verdict = verifyRun();

    assertThat(List.of(verdict.lost(), verdict.duplicated())).containsOnly(0L);
    assertThat(verdict.violations()).singleElement().asString().contains("too many");
  }

  @Test
  void detectsReorderingAcrossMessagesOfOtherSources() throws IOException {
    sendMessages(ORDER_PERIOD + 1);
    commitMessage(ORDER_PERIOD);
    IntStream.range(1, ORDER_PERIOD).forEach(this::commitMessage);
    commitMessage(0);

    Verdict verdict = verifyRun();

    assertThat(verdict.reordered()).isEqualTo(1);
    assertThat(verdict.violations()).singleElement().asString().startsWith("message 0 ");
  }

  @Test
  void detectsACommitThatReadAStaleState() throws IOException {
    sendMessages(30);
    IntStream.range(0, 10).forEach(this::commitMessage);
    byte[] staleState = states.get(computeAddress(0));
    IntStream.range(10, 20).forEach(this::commitMessage);
    states.put(computeAddress(0), staleState);
    IntStream.range(20, 30).forEach(this::commitMessage);

    assertThat(verifyRun().stateMismatches()).isEqualTo(2);
  }

  @Test
  void detectsAFinalStateThatIsMissingOrCorrupt() throws IOException {
    sendMessages(2);
    commitMessage(0);
    commitMessage(1);
    states.remove(computeAddress(0));
    states.get(computeAddress(1))[STATE_BYTES - 1] ^= 1;

    assertThat(verifyRun().stateMismatches()).isEqualTo(3);
  }

  @Test
  void detectsACorruptPayload() throws IOException {
    selectPart()
        .recordOperation(Operation.ofSend(Item.ofMessage(computeAddress(0), 0, new byte[] {9}, 1)));
    commitMessage(0);

    assertThat(verifyRun().violations()).hasSize(2);
  }

  @Test
  void acceptsEitherOutcomeOfAnUncertainOperation() throws IOException {
    sendMessages(2);
    selectPart().recordUncertainOperation(applyCommit(0));
    selectPart().recordUncertainOperation(applyCommit(1));
    states.remove(computeAddress(1));
    commitMessage(1);
    selectPart().recordUncertainOperation(Operation.ofSend(createMessage(2)));
    selectPart().recordUncertainOperation(Operation.ofSend(createMessage(3)));
    commitMessage(3);

    assertThat(verifyRun().violations()).isEmpty();
  }

  @Test
  void rejectsAnUncertainCommitThatTookEffectInPart() throws IOException {
    sendMessages(1);
    selectPart().recordUncertainOperation(applyCommit(0));
    states.clear();

    assertThat(verifyRun().stateMismatches()).isEqualTo(1);
  }

  private void sendMessages(int count) {
    for (int id = 0; id < count; id++) {
      selectPart().recordOperation(Operation.ofSend(createMessage(id)));
    }
  }

  private void commitMessage(int id) {
    selectPart().recordOperation(applyCommit(id));
  }

  private Operation applyCommit(int id) {
    long address = computeAddress(id);
    byte[] previous = states.get(address);
    KeyState next = KeyState.computeNext(previous, STATE_BYTES, id, 1 + id % SOURCE_COUNT, id);
    states.put(address, next.bytes());
    if (next.reordered()) {
      selectPart().recordReordering(createMessage(id));
    }
    List<Item> reads = new ArrayList<>(List.of(createMessage(id)));
    if (previous != null) {
      reads.add(Item.ofState(address, previous));
    }
    return new Operation(reads, List.of(Item.ofState(address, next.bytes())));
  }

  private Verdict verifyRun() throws IOException {
    states.forEach(
        (address, state) ->
            selectPart().recordOperation(Operation.ofReadBack(Item.ofState(address, state))));
    EffectSummary merged = new EffectSummary(new ItemSketch(SKETCH_BYTES));
    for (EffectSummary part : parts) {
      merged.addAll(Json.MAPPER.readValue(Json.formatLine(part), EffectSummary.class));
    }
    return EffectChecker.checkEffects(merged);
  }

  private EffectSummary selectPart() {
    return parts.get(operationCount++ % parts.size());
  }

  private static Item createMessage(int id) {
    return Item.ofMessage(computeAddress(id), id, new byte[] {1}, 1);
  }

  private static long computeAddress(int id) {
    return Item.encodeAddress(1, 2, id % KEY_COUNT);
  }
}
