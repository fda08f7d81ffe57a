package dev.tiller.client.internal.subscription;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a consumer's capacity among shards, so that credit and occupied slots together never
 * exceed it, except by {@link #overcommitCredit}. It does no I/O. Owned by the loop.
 *
 * <p>Free capacity goes first to shards that report a backlog, in turn. The rest returns to the
 * shard that released it, where the update shares a frame with the commit. Credit is recalled, from
 * the shard that has been idle longest, only for a backlog that free capacity cannot cover. An idle
 * consumer therefore sends nothing.
 *
 * <p>A shard to which the consumer is not assigned gets one turn for each hint. After that it gets
 * only capacity for which no other shard has a backlog, unless its own backlog is much older.
 */
final class CreditAllocator {
  /**
   * Each time that this passes without an answer to a recall, one more shard is asked. A much
   * shorter timeout would let one backlog recall the credit of every shard.
   */
  private static final int RECALL_TIMEOUT_MS = 80;

  /**
   * The portions per turn of a shard whose backlog is older than the mean and not much younger than
   * the oldest; the others get one. With equal portions, a queue's whole backlog would collect on
   * its busiest shard.
   */
  private static final int OLD_BACKLOG_PORTIONS = 4;

  /** A backlog is much older than another if it exceeds its age by a quarter and this. */
  private static final int AGE_MARGIN_MS = 250;

  private int capacity;
  private final long recallDelayMs;
  private final Set<CreditAccount> assignedAccounts = new LinkedHashSet<>();

  /** Accounts with demand, in the order in which they are served. */
  private final Set<CreditAccount> backloggedAccounts = new LinkedHashSet<>();

  /** Accounts whose demand is served when {@link #backloggedAccounts} is empty. */
  private final Set<CreditAccount> deferredAccounts = new LinkedHashSet<>();

  /** Accounts with credit, least recently used first. */
  private final Set<CreditAccount> creditedAccounts = new LinkedHashSet<>();

  /** Assigned accounts with neither credit nor an occupied slot that would bring some back. */
  private final Set<CreditAccount> emptyAccounts = new LinkedHashSet<>();

  private final List<CreditAccount> releasingAccounts = new ArrayList<>();
  private final List<CreditAccount> unsentAccounts = new ArrayList<>();

  /** The sum over {@link #backloggedAccounts}. */
  private long totalBacklogAgeMs;

  /** The account with the oldest backlog among the recent reports. */
  private @Nullable CreditAccount oldestAccount;

  private boolean oldestHadLastTurn;

  /** Capacity that is neither credit nor occupied. */
  private int freeCapacity;

  CreditAllocator(int capacity, long recallDelayMs) {
    this.capacity = capacity;
    this.recallDelayMs = recallDelayMs;
    freeCapacity = capacity;
  }

  /** Returns whether any shard may still make a grant. */
  boolean hasOutstandingCredit() {
    return !creditedAccounts.isEmpty();
  }

  /** Starts to allocate to an account, and returns the credit for its subscribe request. */
  int activateAccount(CreditAccount account, int accountCount) {
    account.active = true;
    account.standby = false;
    account.deferred = false;
    assignedAccounts.add(account);
    changeCredit(
        account, Math.max(0, Math.min(freeCapacity, Math.max(1, capacity / accountCount))));
    return account.credit;
  }

  /** Stops allocating to an account. It keeps its credit until its subscription has ended. */
  void deactivateAccount(CreditAccount account) {
    account.active = false;
    assignedAccounts.remove(account);
    emptyAccounts.remove(account);
    setDemand(account, 0);
  }

  void onSubscriptionEnded(CreditAccount account) {
    deactivateAccount(account);
    account.recalledCredit = 0;
    changeCredit(account, -account.credit);
  }

  void onGrants(CreditAccount account, int grantCount) {
    creditedAccounts.remove(account);
    account.occupiedSlotCount += grantCount;
    changeCredit(account, -Math.min(account.credit, grantCount));
    freeCapacity -= grantCount;
  }

  void onRecallAnswered(CreditAccount account, int returnedCredit) {
    account.recalledCredit = 0;
    changeCredit(account, -Math.min(account.credit, returnedCredit));
  }

  /** Call it before {@link #onBacklogReported} for a response that has only a backlog. */
  void onHint(CreditAccount account) {
    account.deferred = false;
  }

  /** Call it before {@link #onBacklogReported}. */
  void setStandby(CreditAccount account, boolean standby) {
    if (account.active && account.standby != standby) {
      account.standby = standby;
      account.deferred = false;
      setMember(assignedAccounts, account, !standby);
      updateMembership(account);
    }
  }

  void onBacklogReported(CreditAccount account, long backlog, long ageMs, long nowMs) {
    account.protectedUntilMs = backlog > 0 ? nowMs + recallDelayMs : Long.MIN_VALUE;
    if (account.active) {
      if (backloggedAccounts.contains(account)) {
        totalBacklogAgeMs += ageMs - account.backlogAgeMs;
      }
      account.backlogAgeMs = ageMs;
      if (ageMs >= getOldestAgeMs()) {
        oldestAccount = account;
      }
      setDemand(account, (int) Math.max(0, Math.min(backlog, capacity) - account.credit));
    }
  }

  void addCapacity(int count) {
    capacity += count;
    freeCapacity += count;
  }

  void releaseSlot(CreditAccount origin) {
    freeCapacity++;
    origin.occupiedSlotCount--;
    if (!origin.standby && origin.releasedSlotCount++ == 0) {
      releasingAccounts.add(origin);
    }
  }

  /**
   * Gives out the free capacity and recalls idle credit.
   *
   * @return whether to call again after the recall delay even if nothing else happens
   */
  boolean allocateCredit(long nowMs) {
    serveBacklogs(backloggedAccounts);
    serveBacklogs(deferredAccounts);
    int share = Math.max(1, capacity / Math.max(1, assignedAccounts.size()));
    // With less than two units per shard, topping up an idle shard only causes the next recall.
    if (share >= 2) {
      for (CreditAccount account : releasingAccounts) {
        addCredit(account, Math.min(account.releasedSlotCount, share - account.credit));
      }
      while (freeCapacity > 0 && !emptyAccounts.isEmpty()) {
        addCredit(emptyAccounts.iterator().next(), share / 2);
      }
    }
    for (CreditAccount account : releasingAccounts) {
      addCredit(account, account.releasedSlotCount);
      account.releasedSlotCount = 0;
      updateMembership(account);
    }
    releasingAccounts.clear();
    spreadFreeCapacity();
    for (CreditAccount account : unsentAccounts) {
      account.sender.sendCreditChange(account.unsentCredit, 0);
      account.unsentCredit = 0;
    }
    unsentAccounts.clear();
    return recallIdleCredit(nowMs);
  }

  /**
   * Gives up to {@code capacity} more credit to the accounts that have demand but no credit, and
   * returns whether there are any. The consumer must return the grants that exceed its capacity.
   * Call {@link #allocateCredit} afterwards.
   */
  boolean overcommitCredit() {
    List<CreditAccount> starvedAccounts =
        Stream.concat(backloggedAccounts.stream(), deferredAccounts.stream())
            .filter(account -> account.credit == 0)
            .limit(capacity)
            .toList();
    for (CreditAccount account : starvedAccounts) {
      int addedCredit = Math.min(account.demand, capacity / starvedAccounts.size());
      freeCapacity += addedCredit;
      addCredit(account, addedCredit);
      setDemand(account, account.demand - addedCredit);
    }
    return !starvedAccounts.isEmpty();
  }

  private void serveBacklogs(Set<CreditAccount> accounts) {
    while (freeCapacity > 0 && !accounts.isEmpty()) {
      int portion = divideRoundingUp(freeCapacity, accounts.size());
      CreditAccount account = selectNextAccount(accounts);
      int addedCredit = Math.min(portion, account.demand);
      addCredit(account, addedCredit);
      account.deferred |= account.standby && !isMuchOlderThanAssigned(account);
      boolean old =
          account.backlogAgeMs * backloggedAccounts.size() > totalBacklogAgeMs
              && !isMuchOlder(getOldestAgeMs(), account.backlogAgeMs);
      if (!old || ++account.portionCount == OLD_BACKLOG_PORTIONS) {
        account.portionCount = 0;
        oldestHadLastTurn = account == oldestAccount;
        accounts.remove(account);
        accounts.add(account);
      }
      setDemand(account, account.demand - addedCredit);
    }
  }

  /**
   * The oldest backlog gets every second turn while it is much older than the mean, so that its
   * share does not shrink with the number of shards. These extra turns stop when its unused credit
   * reaches half of the capacity, since a slow broker would otherwise collect all of it.
   */
  private CreditAccount selectNextAccount(Set<CreditAccount> accounts) {
    if (!oldestHadLastTurn
        && oldestAccount != null
        && 2L * oldestAccount.credit < capacity
        && backloggedAccounts.contains(oldestAccount)
        && isMuchOlder(oldestAccount.backlogAgeMs, totalBacklogAgeMs / backloggedAccounts.size())) {
      return oldestAccount;
    }
    return accounts.iterator().next();
  }

  private long getOldestAgeMs() {
    return oldestAccount == null || oldestAccount.demand == 0 ? 0 : oldestAccount.backlogAgeMs;
  }

  private boolean isMuchOlderThanAssigned(CreditAccount account) {
    return backloggedAccounts.stream()
        .allMatch(other -> other.standby || isMuchOlder(account.backlogAgeMs, other.backlogAgeMs));
  }

  static boolean isMuchOlder(long ageMs, long otherAgeMs) {
    return ageMs > otherAgeMs * 5 / 4 + AGE_MARGIN_MS;
  }

  /** Places capacity that has no origin, such as the credit of a subscription that failed. */
  private void spreadFreeCapacity() {
    while (freeCapacity > 0 && !emptyAccounts.isEmpty()) {
      int portion = divideRoundingUp(freeCapacity, emptyAccounts.size());
      addCredit(emptyAccounts.iterator().next(), portion);
    }
    // The rest is not worth a frame of its own. It stays free for the next backlog or commit.
    for (int index = 0; index < unsentAccounts.size() && freeCapacity > 0; index++) {
      CreditAccount account = unsentAccounts.get(index);
      if (!account.standby) {
        addCredit(account, divideRoundingUp(freeCapacity, unsentAccounts.size() - index));
      }
    }
  }

  private boolean recallIdleCredit(long nowMs) {
    long deficit = 0;
    for (CreditAccount account : backloggedAccounts) {
      deficit += account.demand;
    }
    for (CreditAccount account : deferredAccounts) {
      deficit += account.demand;
    }
    boolean retryNeeded = false;
    for (CreditAccount account : creditedAccounts) {
      if (deficit <= 0) {
        break;
      }
      if (account.recalledCredit == 0 && nowMs >= account.protectedUntilMs) {
        // Its own demand is left out: an unresponsive shard must not hold credit that others need.
        account.recalledCredit =
            (int) Math.max(0, Math.min(deficit - account.demand, account.credit));
        if (account.recalledCredit > 0) {
          account.recalledAtMs = nowMs;
          account.sender.sendCreditChange(0, account.recalledCredit);
        }
      }
      if (account.recalledCredit > 0 && nowMs < account.recalledAtMs + RECALL_TIMEOUT_MS) {
        deficit -= account.recalledCredit;
        retryNeeded = true;
      }
      retryNeeded |= nowMs < account.protectedUntilMs;
    }
    return retryNeeded;
  }

  private void addCredit(CreditAccount account, int maxCredit) {
    int addedCredit = Math.min(maxCredit, freeCapacity);
    if (addedCredit > 0 && account.active) {
      if (account.unsentCredit == 0) {
        unsentAccounts.add(account);
      }
      account.unsentCredit += addedCredit;
      changeCredit(account, addedCredit);
    }
  }

  private void changeCredit(CreditAccount account, int change) {
    account.credit += change;
    freeCapacity -= change;
    updateMembership(account);
  }

  private void updateMembership(CreditAccount account) {
    setMember(creditedAccounts, account, account.credit > 0);
    setMember(
        emptyAccounts,
        account,
        account.active
            && !account.standby
            && account.credit == 0
            && account.occupiedSlotCount == 0);
  }

  private void setDemand(CreditAccount account, int demand) {
    account.demand = demand;
    setMember(deferredAccounts, account, demand > 0 && account.deferred);
    if (demand > 0 && !account.deferred) {
      totalBacklogAgeMs += backloggedAccounts.add(account) ? account.backlogAgeMs : 0;
    } else {
      totalBacklogAgeMs -= backloggedAccounts.remove(account) ? account.backlogAgeMs : 0;
    }
  }

  private static void setMember(Set<CreditAccount> set, CreditAccount account, boolean member) {
    if (member) {
      set.add(account);
    } else {
      set.remove(account);
    }
  }

  private static int divideRoundingUp(int dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
