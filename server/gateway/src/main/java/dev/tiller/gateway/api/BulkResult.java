package dev.tiller.gateway.api;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of retrying or discarding the first messages of many keys.
 *
 * @param conflictCount the keys that had changed since they were listed
 * @param failure another failure of any key; an unknown outcome takes precedence
 */
public record BulkResult(int appliedCount, int conflictCount, @Nullable TillerException failure) {
  public static final BulkResult EMPTY = new BulkResult(0, 0, null);

  /** Applies {@code action} to all {@code headReferences} at once, and waits for every result. */
  public static CompletableFuture<BulkResult> applyAction(
      List<String> headReferences, Function<String, CompletableFuture<Void>> action) {
    List<CompletableFuture<BulkResult>> results =
        headReferences.stream()
            .map(action)
            .map(future -> future.handle((unused, failure) -> ofOneKey(failure)))
            .toList();
    return FutureLists.collectResults(results)
        .thenApply(list -> list.stream().reduce(EMPTY, BulkResult::addResult));
  }

  /** Returns the result of both sets of keys. */
  public BulkResult addResult(BulkResult other) {
    boolean keepsFailure =
        other.failure == null
            || (failure != null && failure.getCode() == ErrorCode.OUTCOME_UNKNOWN);
    return new BulkResult(
        appliedCount + other.appliedCount,
        conflictCount + other.conflictCount,
        keepsFailure ? failure : other.failure);
  }

  /** Returns the failure of the whole, which is a refusal only if no key was changed, or null. */
  public @Nullable TillerException getOverallFailure() {
    return failure == null || appliedCount == 0
        ? failure
        : new TillerException(
            ErrorCode.OUTCOME_UNKNOWN,
            "it succeeded for %d keys, and failed for others with %s"
                .formatted(appliedCount, failure.getMessage()));
  }

  private static BulkResult ofOneKey(@Nullable Throwable failure) {
    if (failure == null) {
      return new BulkResult(1, 0, null);
    }
    if (failure instanceof TillerException cause) {
      return cause.getCode() == ErrorCode.CONFLICT
          ? new BulkResult(0, 1, null)
          : new BulkResult(0, 0, cause);
    }
    throw new CompletionException(failure);
  }
}
