"""Checks of purges, deletions, revocations, counts and the recovery from faults."""

import itertools
from collections.abc import Iterator

import queues
from history import CLOCK_TOLERANCE, Event, SUCCESS, UNKNOWN, Violations, filter_successes, group_by
from model import Model


def find_effects_after_purge(model: Model, delayed: bool) -> Violations:
    purges = filter_successes(model.by_type["purge"])
    for uid, effects in model.effects_by_uid.items():
        if effects[0]["queue"] == queues.PURGED and uid in model.messages:
            message = model.messages[uid]
            for purge in purges if bool(message.fields["delay_ms"]) == delayed else ():
                if message.stored_by < purge["start"] and purge["end"] < model.get_commit_start(
                    effects[0]
                ):
                    yield f"{uid} took effect after a purge", message.events + [
                        purge
                    ] + model.get_lease_events(effects[0])
                    break


def check_purge(model: Model) -> Violations:
    """A message without a delay that was saved before a purge cannot be committed after it."""
    return find_effects_after_purge(model, delayed=False)


def check_purge_of_delayed_messages(model: Model) -> Violations:
    """A delayed message that was saved before a purge cannot be committed after it."""
    return find_effects_after_purge(model, delayed=True)


def get_recreated_deliveries(model: Model) -> list[Event]:
    return [event for event in model.by_type["recreated_delivery"] if "token" in event]


def check_queue_deletion(model: Model) -> Violations:
    """A re-created queue has neither the saved messages nor the states of the deleted one."""
    for event in get_recreated_deliveries(model):
        old_message = (
            not event["uid"].startswith(f"g{event['generation']}.")
            and model.messages[event["uid"]].required
        )
        if event["state"] or old_message:
            yield "data of a deleted queue was delivered", [event] + model.messages[
                event["uid"]
            ].events


def check_tokens_after_recreation(model: Model) -> Violations:
    """A key's token increases with every lease, also after its queue is deleted and created
    again."""
    for first, second in itertools.pairwise(get_recreated_deliveries(model)):
        if second["token"] <= first["token"]:
            yield f"the token went from {first['token']} to {second['token']}", [first, second]


def find_revoked_token_uses(model: Model) -> Iterator[tuple[Event, Event]]:
    revocations = {
        event["name"]: event
        for event in model.by_type["token_revoke"]
        if event["result"] in ("OK", "NOT_FOUND")
    }
    for use in model.by_type["token_use"]:
        revocation = revocations.get(use["name"])
        if revocation and revocation["end"] < use["start"]:
            yield revocation, use


def check_token_revocation(model: Model) -> Violations:
    """After a revocation succeeds, no shard serves the token."""
    for revocation, use in find_revoked_token_uses(model):
        if use["result"] == "OK":
            yield "a revoked token was accepted", [revocation, use]


def check_recovery(model: Model) -> Violations:
    """No broker exits by itself, the cluster is healthy after each fault, and the queues drain."""
    for event in model.events:
        if (
            event["type"] in ("broker_exit", "harness_error")
            or event["result"] == "UNEXPECTED_EXCEPTION"
            or False in (event.get("healthy"), event.get("empty"), event.get("complete"))
        ):
            yield f"{event['type']} reported a failure", [event]
    if not model.by_type["finish"] or not model.effective_ids:
        yield "the history is incomplete or has no commit", []


def check_expectations(model: Model) -> Violations:
    """A sequential step has its documented result."""
    for event in model.by_type["expectation"]:
        if event["result"] in (UNKNOWN, "UNAVAILABLE", "OVERLOADED"):
            continue
        if event["result"] != event["expected"] or event.get("value") != event.get(
            "expected_value"
        ):
            yield f"step {event['step']} had an unexpected result", [event]
    for send in model.by_type["send"]:
        if send["kind"] == "closed" and send["result"] in SUCCESS:
            yield "a closed session accepted a send", [send]


def check_state_ttl(model: Model) -> Violations:
    """A state is not deleted before its TTL."""
    commits = {key: event for event in model.by_type["ttl_commit"] for key in event["keys"]}
    for event in model.by_type["ttl_absent"]:
        commit = commits[event["key"]]
        if event["end"] < commit["start"] + commit["ttl_ms"] * 1000 - CLOCK_TOLERANCE:
            yield "the state was deleted early", [commit, event]


def check_transient_outputs(model: Model) -> Violations:
    """An output for a queue that is deleted meanwhile is stored at most once, and never after a
    refusal."""
    outputs = {event["uid"]: event for event in model.by_type["transient_output"]}
    uids = [event["uid"] for event in filter_successes(model.by_type["transient_effect"])]
    uids += [
        uid
        for event in filter_successes(model.by_type["system_dead_letters"])
        for uid, _, _ in event["messages"]
    ]
    for uid, copies in group_by((uid for uid in uids if uid in outputs), lambda uid: uid).items():
        if len(copies) > 1 or outputs[uid]["result"] not in (*SUCCESS, UNKNOWN):
            yield f"{uid} has {len(copies)} copies", [outputs[uid]]


def check_final_counts(model: Model) -> Violations:
    """The counters of the drained queues equal the effects, and the redrive counts have an exact
    sum."""
    expected_counts = {event["queue"]: event["count"] for event in model.by_type["bulk_total"]}
    effects_by_queue = group_by(
        (model.deliveries[id] for id in model.effective_ids), lambda event: event["queue"]
    )
    for event in filter_successes(model.by_type["final_counts"]):
        queue = event["queue"]
        if event["remaining"] or event["parked_keys"]:
            yield f"the drained queue {queue} has messages or parked keys", [event]
        if queue == queues.DEAD_LETTER:
            moved_count = sum(redrive.get("count", 0) for redrive in model.by_type["redrive"])
            if moved_count != event["stored_total"]:
                yield f"the redrives report {moved_count} messages", [event]
            continue
        expected = expected_counts.get(queue, len(effects_by_queue[queue]))
        # An unkeyed message's commit with an unknown outcome and without outputs cannot be
        # attributed.
        uncertain_count = sum(
            1
            for id, commits in model.commits.items()
            if id not in model.effective_ids
            and commits
            and model.deliveries[id]["queue"] == queue
            and not model.deliveries[id]["key"]
            and all(commit["result"] == UNKNOWN for commit in commits)
        )
        if not expected <= event["committed_total"] <= expected + uncertain_count or (
            queue not in (queues.REDRIVEN, queues.PURGED, queues.TIMERS, queues.LAGGING)
            and event["stored_total"] != event["committed_total"] + event["expired_total"]
        ):
            yield f"{queue} had {expected} effects", [event]


def check_shard_ranges(model: Model) -> Violations:
    """The shards' ranges have no gap and no overlap, through splits and merges."""
    for event in model.by_type["reconfigure"]:
        ranges = sorted((start, end) for start, end in event.get("ranges", ()) if start < end)
        if any(first[1] != second[0] for first, second in itertools.pairwise(ranges)):
            yield "the ranges of the shards are not contiguous", [event]
