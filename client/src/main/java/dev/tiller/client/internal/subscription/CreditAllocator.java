package dev.tiller.client.internal.subscription;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides a consumer's capacity among shards, so that credit and occupied slots together never
 * exceed it. It does no I/O. Owned by the loop.
 *
 * <p>Free capacity goes first to shards that report a backlog, in turn. The rest returns to the
 * shard that released it, where the update shares a frame with the commit. Credit is recalled, from
 * the shard that has been idle longest, only for a backlog that free capacity cannot cover. An idle
 * consumer therefore sends nothing.
 */
final class CreditAllocator {
  /**
   * Each time that this passes without an answer to a recall, one more shard is asked. A much
   * shorter timeout would let one backlog recall the credit of every shard.
   */
  private static final int RECALL_TIMEOUT_MS = 80;

  /**
   * The portions per turn of a shard whose backlog is older than the mean; the others get one. With
   * equal portions, a queue's whole backlog would collect on its busiest shard.
   */
  private static final int OLD_BACKLOG_PORTIONS = 4;

  private final int capacity;
  private final long recallDelayMs;
  private final Set<CreditAccount> activeAccounts = new LinkedHashSet<>();

  /** Accounts with demand, in the order in which they are served. */
  private final Set<CreditAccount> backloggedAccounts = new LinkedHashSet<>();

  /** Accounts with credit, least recently used first. */
  private final Set<CreditAccount> creditedAccounts = new LinkedHashSet<>();

  /** Accounts with neither credit nor an occupied slot that would bring some back. */
  private final Set<CreditAccount> emptyAccounts = new LinkedHashSet<>();

  private final List<CreditAccount> releasingAccounts = new ArrayList<>();
  private final List<CreditAccount> unsentAccounts = new ArrayList<>();

  private long totalBacklogAgeS;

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
    activeAccounts.add(account);
    changeCredit(
        account, Math.max(0, Math.min(freeCapacity, Math.max(1, capacity / accountCount))));
    return account.credit;
  }

  /** Stops allocating to an account. It keeps its credit until its subscription has ended. */
  void deactivateAccount(CreditAccount account) {
    account.active = false;
    activeAccounts.remove(account);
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

  void onBacklogReported(CreditAccount account, long backlog, long ageS, long nowMs) {
    account.protectedUntilMs = backlog > 0 ? nowMs + recallDelayMs : Long.MIN_VALUE;
    if (account.active) {
      setDemand(account, (int) Math.max(0, Math.min(backlog, capacity) - account.credit));
      setBacklogAge(account, ageS);
    }
  }

  void releaseSlot(CreditAccount origin) {
    freeCapacity++;
    origin.occupiedSlotCount--;
    if (origin.releasedSlotCount++ == 0) {
      releasingAccounts.add(origin);
    }
  }

  /**
   * Gives out the free capacity and recalls idle credit.
   *
   * @return whether to call again after the recall delay even if nothing else happens
   */
  boolean allocateCredit(long nowMs) {
    serveBacklogs();
    int share = Math.max(1, capacity / Math.max(1, activeAccounts.size()));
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

  private void serveBacklogs() {
    while (freeCapacity > 0 && !backloggedAccounts.isEmpty()) {
      int portion = divideRoundingUp(freeCapacity, backloggedAccounts.size());
      CreditAccount account = backloggedAccounts.iterator().next();
      int amount = Math.min(portion, account.demand);
      addCredit(account, amount);
      boolean old = account.backlogAgeS * backloggedAccounts.size() > totalBacklogAgeS;
      if (!old || ++account.portionCount == OLD_BACKLOG_PORTIONS) {
        account.portionCount = 0;
        backloggedAccounts.remove(account);
      }
      setDemand(account, account.demand - amount);
    }
  }

  /** Places capacity that has no origin, such as the credit of a subscription that failed. */
  private void spreadFreeCapacity() {
    while (freeCapacity > 0 && !emptyAccounts.isEmpty()) {
      int portion = divideRoundingUp(freeCapacity, emptyAccounts.size());
      addCredit(emptyAccounts.iterator().next(), portion);
    }
    // The rest is not worth a frame of its own. It stays free for the next backlog or commit.
    for (int index = 0; index < unsentAccounts.size() && freeCapacity > 0; index++) {
      addCredit(
          unsentAccounts.get(index), divideRoundingUp(freeCapacity, unsentAccounts.size() - index));
    }
  }

  private boolean recallIdleCredit(long nowMs) {
    long deficit = 0;
    for (CreditAccount account : backloggedAccounts) {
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

  private void addCredit(CreditAccount account, int maxAmount) {
    int amount = Math.min(maxAmount, freeCapacity);
    if (amount > 0 && account.active) {
      if (account.unsentCredit == 0) {
        unsentAccounts.add(account);
      }
      account.unsentCredit += amount;
      changeCredit(account, amount);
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
        account.active && account.credit == 0 && account.occupiedSlotCount == 0);
  }

  private void setDemand(CreditAccount account, int demand) {
    account.demand = demand;
    setMember(backloggedAccounts, account, demand > 0);
    setBacklogAge(account, account.backlogAgeS);
  }

  private void setBacklogAge(CreditAccount account, long ageS) {
    totalBacklogAgeS -= account.backlogAgeS;
    account.backlogAgeS = account.demand > 0 ? ageS : 0;
    totalBacklogAgeS += account.backlogAgeS;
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
