package dev.tiller.client.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Operations on quotas. A change needs the admin right on the whole cluster. */
public interface QuotaAdmin {
  /**
   * Creates or changes the quota of the queues and topics whose names start with {@code prefix}. It
   * fails with {@code CONFLICT} if that overlaps another quota.
   */
  CompletableFuture<QuotaInfo> setQuota(String prefix, QuotaLimits limits);

  /**
   * Like {@link #setQuota}, but fails with {@code CONFLICT} instead of creating a quota, unless the
   * controller is older than 0.5.1.
   */
  CompletableFuture<QuotaInfo> updateQuota(String prefix, QuotaLimits limits);

  /** Deletes a quota, if it exists. */
  CompletableFuture<Void> deleteQuota(String prefix);

  /** Lists the quotas on whose prefixes the token has a right. */
  CompletableFuture<List<QuotaInfo>> listQuotas();
}
