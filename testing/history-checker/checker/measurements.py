"""Coverage and liveness figures of a history."""

import itertools
from collections import Counter

from collections.abc import Iterable, Iterator

import admin_checks
import effect_checks
import feature_checks
import lease_checks
import queues
from history import Event, SECOND, SUCCESS, UNKNOWN, filter_successes, get_writer_id, group_by
from model import Model

Stall = tuple[float, float, list[str]]


def compute_coverage(model: Model) -> dict[str, object]:
    """Counts how often each promise was exercised."""
    by_type = model.by_type
    effective = [model.deliveries[id] for id in model.effective_ids]
    effective_messages = [
        model.messages[uid] for uid in model.effects_by_uid if uid in model.messages
    ]
    late_commits = list(lease_checks.find_late_commits(model))
    unresolved_ids = [
        id
        for id, commits in model.commits.items()
        if commits and all(c["result"] == UNKNOWN for c in commits)
    ]
    run_pairs = [
        (first, second)
        for deliveries in model.deliveries_by_key.values()
        for first, second in itertools.pairwise(deliveries)
        if second["token"] == first["token"] + 1
        and get_writer_id(second["state"]) == first["id"]
        and all(second["end"] < commit["end"] for commit in model.commits[first["id"]])
    ]
    placements = [
        dict(event["placement"]) for event in by_type["reconfigure"] if "placement" in event
    ]
    minority_results = Counter(
        event["result"] if event["end"] < fault["blocked_until"] else "NO_REPLY_WHILE_PARTITIONED"
        for fault in by_type["fault"]
        if "blocked_from" in fault and not effect_checks.can_include_shard_majority(model, fault)
        for event in by_type["send"] + by_type["commit"]
        if fault["blocked_from"] < event["start"] < fault["blocked_until"]
        and event["via"] in [f"http-{broker}" for broker in fault["brokers"]]
    )
    return (
        {
            "faults": Counter(event["fault"] for event in by_type["fault"]),
            "send_results": Counter(event["result"] for event in by_type["send"]),
            "send_kinds": Counter(event["kind"] for event in by_type["send"]),
            "commit_results": Counter(event["result"] for event in by_type["commit"]),
            "unresolved_commits": Counter(
                "effective" if id in model.effective_ids else "ineffective" for id in unresolved_ids
            ),
            "minority_results": minority_results,
            "revoked_token_results": Counter(
                use["result"] for _, use in admin_checks.find_revoked_token_uses(model)
            ),
            "late_commits": Counter(
                "accepted" if d["id"] in model.effective_ids else "rejected"
                for _, d in late_commits
            ),
            "split_shards": sum(
                len(after.keys() - before.keys())
                for before, after in itertools.pairwise(placements)
            ),
            "merged_shards": sum(
                len(before.keys() - after.keys())
                for before, after in itertools.pairwise(placements)
            ),
            "replica_moves": sum(
                len(set(after[shard]) - set(before[shard]))
                for before, after in itertools.pairwise(placements)
                for shard in before.keys() & after.keys()
            ),
            "broker_drains": Counter(
                "completed" if e.get("completed") else "cancelled" for e in by_type["broker_drain"]
            ),
            "epoch_takeovers": sum(
                len(opens) - 1 for name, opens in model.opens.items() if name.startswith("named-")
            ),
            "multi_output_commits": sum(len(event["outputs"]) > 1 for event in effective),
            "delayed_messages": sum(
                message.fields["delay_ms"] > 0 for message in effective_messages
            ),
            "redriven_messages": sum(event.get("count", 0) for event in by_type["redrive"]),
            "bulk_commits": sum(event["count"] for event in by_type["bulk_total"]),
            "client_commits": {e["client"]: e["count"] for e in by_type["client_total"]},
            "token_rotations": len(filter_successes(by_type["token_rotate"])),
            "commit_modes": Counter(event.get("mode", "single") for event in by_type["commit"]),
            "other_successes": {
                name: len(filter_successes(by_type[name]))
                for name in (
                    "nack",
                    "release",
                    "renew",
                    "listing",
                    "backlog_peek",
                    "peek",
                    "expectation",
                    "session_close",
                    "ttl_absent",
                    "transient_delete",
                )
            },
            "partially_committed_runs": sum(
                first["id"] in model.effective_ids and second["id"] not in model.effective_ids
                for first, second in run_pairs
            ),
            "deliveries": len(model.deliveries),
            "state_reads": len(model.reads) - len(model.chains),
            "purges": len(filter_successes(by_type["purge"])),
            "queue_recreations": len(admin_checks.get_recreated_deliveries(model)),
            "token_revocations": len(filter_successes(by_type["token_revoke"])),
        }
        | compute_feature_coverage(model)
        | sum_metrics(model)
    )


def compute_feature_coverage(model: Model) -> dict[str, object]:
    by_type = model.by_type
    effective = [model.deliveries[id] for id in model.effective_ids]
    return {
        "idempotent_results": Counter(
            event["result"] for event in by_type["send"] if "idempotency_key" in event
        ),
        "topic_copies": sum("@" in event["uid"] for event in effective),
        "timers_set": sum("message" in timer for event in effective for timer in event["timers"]),
        "timers_fired": sum(bool(event["timer_name"]) for event in effective),
        "expired_messages": sum(event["queue"] == queues.EXPIRED for event in effective),
        "max_paced_deliveries": max(
            (count for count, _ in feature_checks.count_paced_deliveries(model)), default=0
        ),
        "backup_results": Counter(event["result"] for event in by_type["backup"]),
        "restored_messages": len(by_type["restored_message"]),
        "upgrade_results": Counter(event["result"] for event in by_type["upgrade_finalize"]),
        "unsynced_bytes_discarded": sum(
            event.get("discarded_bytes", 0) for event in by_type["fault"]
        ),
    }


def sum_metrics(model: Model) -> dict[str, object]:
    """Returns the increases of the brokers' metrics, which start at 0 after each restart."""
    totals: Counter[str] = Counter()
    last_values: dict[tuple[int, str], float] = {}
    for event in filter_successes(model.by_type["metrics"]):
        for name, value in event["values"].items():
            last_value = last_values.get((event["broker"], name), 0)
            totals[name] += int(max(0, value - last_value))
            last_values[event["broker"], name] = value
    return dict(totals)


def compute_liveness(model: Model) -> dict[str, Stall]:
    """Returns the longest stalls as (seconds, start, fault names), counting only the time under
    load during which every shard had a majority of its replicas on brokers without a fault."""
    load = model.by_type["load"][0]
    intervals, start = [], load["start"]
    for fault, recovered_at in model.fault_windows:
        if effect_checks.can_include_shard_majority(model, fault):
            intervals.append((start, min(fault["start"], load["end"])))
            start = recovered_at
    intervals.append((start, load["end"]))

    def find_longest_stall(spans: Iterable[tuple[float, float]]) -> Stall:
        duration, start = max(
            (
                (min(end, high) - max(start, low), max(start, low))
                for start, end in spans
                for low, high in intervals
            ),
            default=(0, 0),
        )
        return (
            round(duration / SECOND, 2),
            start,
            [fault["fault"] for fault in model.find_faults(start, start + duration)],
        )

    def get_gaps(commits: list[Event]) -> Iterable[tuple[float, float]]:
        return itertools.pairwise(sorted([commit["end"] for commit in commits] + [load["end"]]))

    commits = [event for event in model.by_type["commit"] if event["result"] == "OK"]
    commits_by_queue = group_by(commits, lambda event: model.deliveries[event["delivery"]]["queue"])
    first_commit_time = min((commit["end"] for commit in commits), default=0)
    return {
        "cluster": find_longest_stall(get_gaps(commits)),
        "queue": find_longest_stall(
            gap
            for queue, events in commits_by_queue.items()
            if queue.startswith(("p.in", "p.out"))
            for gap in get_gaps(events)
        ),
        "delivery": find_longest_stall(find_delivery_waits(model)),
        "send": find_longest_stall(
            (send["start"], send["end"])
            for send in model.by_type["send"]
            if send["via"] == "anonymous" and send["start"] > first_commit_time
        ),
    }


def find_delivery_waits(model: Model) -> Iterator[tuple[float, float]]:
    """Yields (start, end) from when each message of a worker's queue was stored and first in its
    key until its delivery."""
    for (queue, _), chain in model.chains.items():
        if queue.startswith(("p.in", "p.out")):
            for previous, delivery in itertools.pairwise(chain):
                message = model.messages.get(delivery["uid"])
                if message and message.stored_by < delivery["end"]:
                    start = max(
                        message.stored_by + message.fields["delay_ms"] * 1000,
                        model.visible_at[previous["id"]],
                    )
                    if start < delivery["end"]:
                        yield start, min(
                            event["end"] for event in model.deliveries_by_uid[delivery["uid"]]
                        )


def list_fault_stalls(model: Model) -> Iterator[str]:
    """Yields a line for each fault, with the longest request, per kind and endpoint type, that
    overlaps its window."""
    requests = [
        event
        for name in ("send", "commit", "read")
        for event in model.by_type[name]
        if event["end"] - event["start"] > SECOND and event["via"] in ("anonymous", "worker")
    ]
    for fault, recovered_at in model.fault_windows:
        longest: dict[str, float] = {}
        for event in requests:
            if event["start"] < recovered_at and fault["start"] < event["end"]:
                longest[event["type"]] = max(
                    longest.get(event["type"], 0),
                    round((event["end"] - event["start"]) / SECOND, 1),
                )
        yield (
            f"fault {fault['fault']} brokers={fault['brokers']} at_s={fault['start'] / SECOND:.0f}"
            f" duration_s={(fault['end'] - fault['start']) / SECOND:.0f}"
            f" recovery_s={(recovered_at - fault['end']) / SECOND:.0f} longest_s={longest}"
        )


def count_saved_sends(model: Model) -> int:
    return len(
        {
            send["uid"]
            for send in model.by_type["send"]
            if send["result"] in SUCCESS and send["kind"] != "resend"
        }
    )
