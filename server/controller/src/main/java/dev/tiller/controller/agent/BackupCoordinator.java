package dev.tiller.controller.agent;

import com.google.common.base.Suppliers;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AgentResponse;
import dev.tiller.protocol.wire.BackupStatus;
import dev.tiller.protocol.wire.CreateBackup;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.Call;
import dev.tiller.shard.TicketIssuer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers {@link CreateBackup} from this broker's last {@link BackupJob}. Owned by the agent's
 * loop.
 */
final class BackupCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupCoordinator.class);
  private static final long DEFAULT_BYTES_PER_S = 64 << 20;
  private static final long MIN_BYTES_PER_S = 1 << 20;
  private static final String TICKET_OBJECT = "backup";
  private static final int MAX_HOLD_MS = 1000;
  private static final int CALLER_TIMEOUT_MS = 60_000;

  private final AgentContext context;
  private final Supplier<TicketIssuer<String>> tickets;
  private @Nullable Operation current;

  BackupCoordinator(AgentContext context) {
    this.context = context;
    tickets =
        Suppliers.memoize(
            () -> new TicketIssuer<>(context.getLoop(), context.environment().random()));
  }

  /**
   * Throws {@link RefusalException} unless {@code request} can start a backup. A late copy must not
   * cancel a later backup.
   */
  void acceptRequest(CreateBackup request, Ticket ticket) {
    RequestChecks.checkStorage(request.getStorage());
    if (context.membership().getBrokerId() == 0) {
      throw context.createNoClusterRefusal();
    }
    if (request.getMaxBytesPerS() != 0) {
      RefusalException.throwIfPresent(
          Validation.checkRange(
              "max_bytes_per_s", request.getMaxBytesPerS(), MIN_BYTES_PER_S, Long.MAX_VALUE));
    }
    RefusalException.throwIfPresent(tickets.get().checkTicket(ticket, TICKET_OBJECT));
    tickets.get().recordWrite(TICKET_OBJECT);
  }

  /** Starts a backup, and answers with its ID. */
  void startBackup(Call call, CreateBackup request) {
    if (current != null && current.job != null) {
      current.job.cancel("a later backup has superseded it");
    }
    Operation operation = new Operation(request);
    current = operation;
    operation.answerCall(call);
  }

  /** Answers when the backup ends, or with its progress after a second. */
  void awaitBackup(Call call, String backupId) {
    Operation operation = current;
    if (operation == null || !operation.hasId(backupId)) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "the broker that coordinated the backup has restarted or begun a later one");
    }
    operation.holdCall(call);
  }

  /** A job and its outcome. */
  private final class Operation implements BackupJob.Listener {
    private final Set<Call> heldCalls = new LinkedHashSet<>();

    /** Null once it has ended, which drops its credentials. */
    @Nullable BackupJob job;

    /** The caller polls with this ID until it learns of one that the location has required. */
    private final String initialId;

    BackupStatus status;
    private @Nullable Failure failure;
    private long lastCallMs = context.getLoop().getMonotonicMs();

    Operation(CreateBackup request) {
      long bytesPerS = request.getMaxBytesPerS();
      BackupJob started =
          new BackupJob(
              context,
              request.getStorage(),
              bytesPerS == 0 ? DEFAULT_BYTES_PER_S : bytesPerS,
              this);
      job = started;
      status = started.getStatus();
      initialId = status.getBackupId();
      LOGGER.info("Starting backup {}", status.getBackupId());
      started.start();
      context.getLoop().schedule(CALLER_TIMEOUT_MS, this::checkCaller);
    }

    @Override
    public void onCompleted(BackupStatus result) {
      LOGGER.info(
          "Completed backup {} with {} bytes", result.getBackupId(), result.getTotalBytes());
      status = result;
      finish();
    }

    @Override
    public void onFailed(Failure cause) {
      status = getStatus();
      LOGGER.warn("Backup {} failed: {}", status.getBackupId(), cause.getDetail());
      failure =
          cause.toBuilder()
              .setDetail("backup " + status.getBackupId() + " failed: " + cause.getDetail())
              .build();
      finish();
    }

    void holdCall(Call call) {
      lastCallMs = context.getLoop().getMonotonicMs();
      if (job == null) {
        answerCall(call);
        return;
      }
      heldCalls.add(call);
      context
          .getLoop()
          .schedule(
              MAX_HOLD_MS,
              () -> {
                if (heldCalls.remove(call)) {
                  answerCall(call);
                }
              });
    }

    void answerCall(Call call) {
      if (failure != null) {
        call.fail(failure);
      } else {
        call.respond(
            Response.newBuilder()
                .setAgent(AgentResponse.newBuilder().setBackupStatus(getStatus())));
      }
    }

    boolean hasId(String backupId) {
      return backupId.equals(initialId) || backupId.equals(getStatus().getBackupId());
    }

    private BackupStatus getStatus() {
      return job == null ? status : job.getStatus();
    }

    private void finish() {
      job = null;
      List.copyOf(heldCalls).forEach(this::answerCall);
      heldCalls.clear();
    }

    private void checkCaller() {
      long delayMs = lastCallMs + CALLER_TIMEOUT_MS - context.getLoop().getMonotonicMs();
      if (job != null && delayMs > 0) {
        context.getLoop().schedule(delayMs, this::checkCaller);
      } else if (job != null) {
        job.cancel("its caller no longer asks for the progress");
      }
    }
  }
}
