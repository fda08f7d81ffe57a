"""Checks that messages are stored and take effect exactly once, and that answers are true."""

import itertools
from collections.abc import Iterator

import queues
from history import (
    Event,
    SECOND,
    SUCCESS,
    UNKNOWN,
    Violations,
    filter_successes,
    find_real_time_inversions,
    get_original_uid,
    group_by,
)
from model import Model
from admin_checks import get_recreated_deliveries


def check_no_loss(model: Model) -> Violations:
    """P1, P3: every saved message and every output of an effective commit takes effect."""
    unknown_purges = [event for event in model.by_type["purge"] if event["result"] == UNKNOWN]
    for uid, message in model.messages.items():
        if (
            not message.required
            or uid in model.effects_by_uid
            or message.fields.get("kind") == "purgeable"
        ):
            continue
        if message.fields["queue"] == queues.PURGED and any(
            purge["start"] < message.earliest < purge["end"] + 30 * SECOND
            for purge in unknown_purges
        ):
            continue
        if not message.fields[
            "key"
        ] and any(  # Without a state or an output, such a commit leaves no evidence.
            commit["result"] == UNKNOWN
            for event in model.deliveries_by_uid.get(uid, ())
            for commit in model.commits[event["id"]]
        ):
            continue
        yield (
            f"{uid} was stored but never took effect",
            message.events + model.deliveries_by_uid.get(uid, []),
        )


def check_no_duplicate_effect(model: Model) -> Violations:
    """P2, P3: no message takes effect twice, including through dead-lettering and redrive."""
    for uid, effects in model.effects_by_uid.items():
        if len(effects) > 1:
            yield f"{uid} took effect {len(effects)} times", [
                e for d in effects for e in model.get_lease_events(d)
            ]


def check_no_unexpected_message(model: Model) -> Violations:
    """P2, P3, P6: refused sends, resent copies and outputs of ineffective commits are never
    delivered."""
    for uid, deliveries in model.deliveries_by_uid.items():
        message = model.messages.get(uid)
        if not message or not message.permitted:
            yield f"{uid} must not be stored", (message.events if message else []) + deliveries


def check_content(model: Model) -> Violations:
    """A delivery has the queue, key, body and headers that were sent."""
    for delivery in model.by_type["delivery"]:
        message = model.messages.get(delivery["uid"])
        received = (
            delivery | {"queue": queues.MESSAGE_TTL}
            if delivery["queue"] == queues.EXPIRED
            else delivery
        )
        if message and any(
            message.fields[name] != received[name] for name in ("queue", "key", "checksum")
        ):
            yield "the delivered content differs", message.events + [delivery]


def check_commit_answers(model: Model) -> Violations:
    """P3, P6: the answer to a commit or nack matches what took effect."""
    for id, delivery in model.deliveries.items():
        results = [commit["result"] for commit in model.commits[id]]
        succeeded = any(result in SUCCESS for result in results)
        if id not in model.effective_ids:
            if succeeded:
                yield "an acknowledged commit had no effect", model.get_lease_events(delivery)
        elif "LEASE_EXPIRED" in results or not (succeeded or UNKNOWN in results):
            yield "a refused or discarded commit took effect", model.get_lease_events(delivery)
        if results.count("OK") > 1:
            yield "two replies reported duplicate=false", model.get_lease_events(delivery)
    for nack in filter_successes(model.by_type["nack"] + model.by_type["release"]):
        if nack["delivery"] in model.effective_ids:
            events = model.get_lease_events(model.deliveries[nack["delivery"]])
            yield "a nacked lease was committed", events


def check_producer_epochs(model: Model) -> Violations:
    """P2: epochs are unique and increase in real time, and fenced or non-consecutive sends are
    refused."""
    sends_by_producer = group_by(
        filter_successes(model.by_type["send"]), lambda event: event["producer"]
    )
    for name, opens in model.opens.items():
        for events in group_by(opens, lambda event: event["epoch"]).values():
            if len(events) > 1:
                yield "an epoch was assigned twice", events
        for pair in find_real_time_inversions(
            [(event["end"], event["epoch"], event) for event in opens],
            [(event["start"], event["epoch"], event) for event in opens + sends_by_producer[name]],
        ):
            yield "a request from a fenced epoch succeeded", pair
        for send in sends_by_producer[name]:
            if send["kind"] in ("gap", "closed") or (send["kind"], send["result"]) == (
                "resend",
                "OK",
            ):
                yield f"a send of kind {send['kind']} was accepted", [send]


def check_producer_sequences(model: Model) -> Violations:
    """P2: each sequence is stored once, and an open's next_sequence separates the earlier epochs
    from the later."""
    first_sends = [
        message.fields
        for message in model.messages.values()
        if "epoch" in message.fields
        and message.fields["queue"] not in (queues.FILTERED, queues.TOGGLED)
    ]
    stored_by_producer = group_by(
        (send for send in first_sends if send["uid"] in model.deliveries_by_uid),
        lambda send: send["producer"],
    )
    for name, opens in model.opens.items():
        stored = group_by(stored_by_producer[name], lambda send: send["sequence"])
        last_open = max(opens, key=lambda event: int(event["epoch"]))
        for sequence in range(1, last_open["next_sequence"]):
            if len(stored[sequence]) != 1:
                yield f"{name} sequence {sequence} has {len(stored[sequence])} copies", stored[
                    sequence
                ] + [last_open]
        for send, event in itertools.product(stored_by_producer[name], opens):
            if (send["epoch"] < event["epoch"]) != (send["sequence"] < event["next_sequence"]):
                yield "next_sequence contradicts a stored message", [event, send]
    for send in first_sends:
        events = model.messages[send["uid"]].events
        if sum(event["result"] == "OK" for event in events) > 1:
            yield "two replies reported duplicate=false", events


def check_message_ids(model: Model) -> Violations:
    """A message ID is unique in the cluster and the same on every delivery, also after a
    redrive."""
    deliveries = model.by_type["delivery"] + get_recreated_deliveries(model)
    for message_id, events in group_by(deliveries, lambda event: event["message_id"]).items():
        if len({get_original_uid(event["uid"]) for event in events}) > 1:
            yield f"{message_id} identifies several messages", events
    for uid, events in model.deliveries_by_uid.items():
        if len({event["message_id"] for event in events}) > 1:
            yield f"{uid} has several IDs", events


def find_minority_successes(model: Model) -> Iterator[tuple[Event, Event]]:
    requests = filter_successes(model.by_type["send"] + model.by_type["commit"])
    requests_by_endpoint = group_by(requests, lambda event: event["via"])
    for fault in model.by_type["fault"]:
        for broker in fault["brokers"] if "blocked_from" in fault else ():
            for event in requests_by_endpoint[f"http-{broker}"]:
                if fault["blocked_from"] < event["start"] and event["end"] < fault["blocked_until"]:
                    yield fault, event


def can_include_shard_majority(model: Model, fault: Event) -> bool:
    return 2 * len(fault["brokers"]) > int(model.by_type["load"][0]["replica_count"])


def check_replica_minority(model: Model) -> Violations:
    """P5: a side with a minority of every shard's replicas accepts no send and no commit."""
    for fault, event in find_minority_successes(model):
        if not can_include_shard_majority(model, fault):
            yield "a minority of replicas accepted a request", [fault, event]


def check_refusal_codes(model: Model) -> Violations:
    """P6: a valid request for a permanent queue is not refused as invalid, forbidden or missing."""
    for name in ("send", "commit", "nack", "release", "renew", "read", "receive", "peek", "open"):
        for event in model.by_type[name]:
            if event["result"] in (
                "INVALID_REQUEST",
                "QUEUE_NOT_FOUND",
                "NOT_FOUND",
                "PERMISSION_DENIED",
                "UNAUTHENTICATED",
            ):
                yield f"a {name} got {event['result']}", [event]


def check_bulk_load(model: Model) -> Violations:
    """P1 to P4 for the loads that verify themselves: bulk, Python, TypeScript and SQS."""
    for event in model.by_type["bulk_anomaly"]:
        yield f"bulk anomaly of kind {event['kind']}", [event]
