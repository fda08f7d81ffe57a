package dev.tiller.queue.runtime;

import dev.tiller.queue.rows.Issuer;
import dev.tiller.queue.rows.TokenIssuerRow;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The token issuers that no longer fit in the shard row, which every batch rewrites. Each has a row
 * that is written once, and stays in memory until the token horizon has passed it.
 */
public final class IssuerArchive {
  private static final int MAX_DELETIONS_PER_BATCH = 1024;

  /** An upper bound on one row in a log entry, with its key and descriptor. */
  private static final long ROW_BYTES = 48;

  private final ShardRuntime runtime;
  private final NavigableMap<Long, TokenIssuerRow> issuersByFirstToken = new TreeMap<>();

  IssuerArchive(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Reads the rows, then runs {@code onRecovered}. */
  public void recoverIssuers(Runnable onRecovered) {
    TableScan.scanTable(
        runtime,
        Tables.TOKEN_ISSUER,
        runtime.range,
        (rows, continuation) -> {
          for (Row row : rows) {
            issuersByFirstToken.put(
                Tables.getLeadingNumber(row.key()),
                RowCodec.parseRow(TokenIssuerRow.parser(), row.value()));
          }
          continuation.run();
        },
        onRecovered);
  }

  /** Stores in the open batch that {@code issuer} issued its tokens below {@code endToken}. */
  void addIssuer(Issuer issuer, long endToken) {
    TokenIssuerRow row =
        TokenIssuerRow.newBuilder().setId(issuer.getId()).setEndToken(endToken).build();
    issuersByFirstToken.put(issuer.getFirstValue(), row);
    runtime.store.put(getRowKey(runtime.range.start(), issuer.getFirstValue()), row.toByteString());
  }

  @Nullable TokenIssuerRow findIssuer(long token) {
    Map.Entry<Long, TokenIssuerRow> entry = issuersByFirstToken.floorEntry(token);
    return entry != null && token < entry.getValue().getEndToken() ? entry.getValue() : null;
  }

  /** Deletes some of the issuers whose tokens are all below {@code tokenHorizon}. */
  void trimIssuers(long tokenHorizon) {
    for (int count = 0;
        count < MAX_DELETIONS_PER_BATCH
            && !issuersByFirstToken.isEmpty()
            && issuersByFirstToken.firstEntry().getValue().getEndToken() <= tokenHorizon;
        count++) {
      runtime.store.delete(
          getRowKey(runtime.range.start(), issuersByFirstToken.pollFirstEntry().getKey()));
    }
  }

  /** Returns an upper bound on the bytes that {@link #writeChildRows} adds to a log entry. */
  public long estimateChildBytes() {
    return ROW_BYTES * issuersByFirstToken.size();
  }

  /** Copies the rows for the shard that starts at {@code splitKey}. */
  void writeChildRows(long splitKey) {
    issuersByFirstToken.forEach(
        (firstToken, row) ->
            runtime.store.put(getRowKey(splitKey, firstToken), row.toByteString()));
  }

  private static RowKey getRowKey(long shardStartKey, long firstToken) {
    return Tables.createKey(Tables.TOKEN_ISSUER, shardStartKey, firstToken);
  }
}
