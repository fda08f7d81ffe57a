package dev.tiller.queue.admin;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Performs each step of a purge or redrive once. A fencing token names the step. The step writes a
 * receipt, which answers repeated requests and is trimmed with the revocations.
 */
final class StepReceipts {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final LongSupplier minStepToken;

  /** The receipts that are being read, or whose steps have not yet committed. */
  private final Set<RowKey> pendingReceipts = new HashSet<>();

  StepReceipts(ShardRuntime runtime, ShardMetadata metadata, LongSupplier minStepToken) {
    this.minStepToken = minStepToken;
    this.runtime = runtime;
    this.metadata = metadata;
  }

  /** Returns a receipt's key. {@code suffix} keeps it apart from the revocation of a lease. */
  static RowKey createKey(long routeKey, long token, ByteString suffix) {
    RowKey tokenKey = Tables.createKey(Tables.REVOCATION, routeKey, token);
    return new RowKey(tokenKey.table(), routeKey, tokenKey.suffix().concat(suffix));
  }

  /**
   * Runs one of the three actions.
   *
   * @param onInvalidToken runs if the token is 0, was not issued, may have lost its receipt, or is
   *     below the lowest token that may start a step
   * @param step must end with {@link #insertRow} or {@link #releaseKey}
   */
  void runOnce(
      AdminCall call,
      RowKey receiptKey,
      Runnable onInvalidToken,
      Consumer<ShardAdminResponse> onReceipt,
      Runnable step) {
    long token = Tables.getLeadingNumber(receiptKey);
    if (token == 0) {
      onInvalidToken.run();
      return;
    }
    acquireKey(
        call,
        receiptKey,
        receipt -> {
          if (receipt != null) {
            releaseKey(receiptKey);
            onReceipt.accept(RowCodec.parseRow(ShardAdminResponse.parser(), receipt));
          } else if (token < Math.max(metadata.getRow().getTokenHorizon(), minStepToken.getAsLong())
              || token >= metadata.getRow().getNextToken()) {
            releaseKey(receiptKey);
            onInvalidToken.run();
          } else {
            step.run();
          }
        });
  }

  /** Reads a row and excludes other calls from it, or fails {@code call} if one has it. */
  void acquireKey(AdminCall call, RowKey key, RowStore.ReadCallback callback) {
    if (pendingReceipts.add(key)) {
      runtime.store.get(key, callback);
    } else {
      call.failAfterCommit(
          FailureCode.OUTCOME_UNKNOWN, "an earlier request for this step is in progress");
    }
  }

  /** Releases a key whose row was not written. */
  void releaseKey(RowKey key) {
    pendingReceipts.remove(key);
  }

  /** Writes the row of an acquired key, and releases the key once reads see it. */
  void insertRow(RowKey key, ByteString value) {
    runtime.store.insert(key, value);
    runtime.store.afterCommit(() -> releaseKey(key));
  }
}
