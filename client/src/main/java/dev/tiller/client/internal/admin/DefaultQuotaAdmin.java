package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.QuotaAdmin;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.DeleteQuota;
import dev.tiller.protocol.wire.ListQuotas;
import dev.tiller.protocol.wire.PutQuota;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.QuotaEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Maps quota administration to requests to the controller. */
final class DefaultQuotaAdmin implements QuotaAdmin {
  private final DefaultAdminClient admin;

  DefaultQuotaAdmin(DefaultAdminClient admin) {
    this.admin = admin;
  }

  @Override
  public CompletableFuture<QuotaInfo> setQuota(String prefix, QuotaLimits limits) {
    return putQuota(PutQuota.newBuilder().setPrefix(prefix), limits);
  }

  @Override
  public CompletableFuture<QuotaInfo> updateQuota(String prefix, QuotaLimits limits) {
    return putQuota(PutQuota.newBuilder().setPrefix(prefix).setUpdateOnly(true), limits);
  }

  private CompletableFuture<QuotaInfo> putQuota(PutQuota.Builder request, QuotaLimits limits) {
    Optional.ofNullable(limits.maxBytes()).ifPresent(request::setMaxBytes);
    Optional.ofNullable(limits.maxQueues()).ifPresent(request::setMaxQueues);
    Optional.ofNullable(limits.maxSendRate()).ifPresent(request::setMaxSendsPerS);
    return admin.writeController(
        FeatureLevel.V4,
        "a quota",
        ControllerRequest.newBuilder().setPutQuota(request),
        response -> toQuotaInfo(response.getQuotaList().getQuotas(0)));
  }

  @Override
  public CompletableFuture<Void> deleteQuota(String prefix) {
    return admin.writeController(
        FeatureLevel.V4,
        "a quota",
        ControllerRequest.newBuilder().setDeleteQuota(DeleteQuota.newBuilder().setPrefix(prefix)),
        response -> null);
  }

  @Override
  public CompletableFuture<List<QuotaInfo>> listQuotas() {
    return admin.readController(
        FeatureLevel.V4,
        "a quota",
        ControllerRequest.newBuilder().setListQuotas(ListQuotas.getDefaultInstance()),
        response ->
            response.getQuotaList().getQuotasList().stream()
                .map(DefaultQuotaAdmin::toQuotaInfo)
                .toList());
  }

  private static QuotaInfo toQuotaInfo(QuotaEntry entry) {
    Quota quota = entry.getQuota();
    return new QuotaInfo(
        quota.getPrefix(),
        quota.getMaxBytes(),
        quota.getMaxQueues(),
        quota.getMaxSendsPerS(),
        entry.getUsedBytes(),
        entry.getQueueCount(),
        entry.getSendsPerS());
  }
}
