"""Checks of idempotent sends, topics, timers, TTLs, delivery rates and quotas."""

import bisect
from collections.abc import Iterator

import queues
from history import Event, SECOND, Violations, filter_successes, get_writer_id, get_start, group_by
from model import Model

TTL_CLOCK_TOLERANCE = SECOND // 2
TTL_PAUSE_TOLERANCE = 3 * SECOND  # The shard clock pauses during each split and leader transfer.


def check_idempotent_sends(model: Model) -> Violations:
    """P7: repeats have one message ID, another body conflicts, and no key expires within its
    window."""
    sends = [event for event in model.by_type["send"] if "idempotency_key" in event]
    for uid, repeats in group_by(sends, lambda event: event["uid"]).items():
        successes = filter_successes(repeats)
        deliveries = model.deliveries_by_uid.get(uid, [])
        if len({event["message_id"] for event in successes + deliveries}) > 1:
            yield f"{uid} has several message IDs", repeats + deliveries
        if sum(event["result"] == "OK" for event in repeats) > 1:
            yield "two replies reported duplicate=false", repeats
        if repeats[0]["kind"] == "conflict" and successes:
            yield "a repeat with another body succeeded", repeats
        if repeats[0]["kind"] == "normal" and any(
            event["result"] == "CONFLICT" for event in repeats
        ):
            yield "an unchanged repeat got CONFLICT", repeats
    for repeats in group_by(sends, lambda event: event["idempotency_key"]).values():
        window = (
            queues.SHORT_WINDOW_SECONDS if repeats[0]["queue"] == queues.SHORT_WINDOW else 86_400
        )
        # The creation time is up to 100 ms before the first request.
        window_end = min(event["start"] for event in repeats) + window * SECOND - 100_000
        if any(
            event["result"] == "IDEMPOTENCY_KEY_EXPIRED" and event["end"] < window_end
            for event in repeats
        ):
            yield "the idempotency key expired within its window", repeats


def check_topic_copies(model: Model) -> Violations:
    """P8: each matching subscription gets one copy, also after an unknown outcome, and no other
    gets one."""
    for uid, message in model.messages.items():
        copy_count = len(model.effects_by_uid.get(uid, ()))
        if (
            "@" in uid
            and message.fields["key"]
            and not message.required <= copy_count <= message.permitted
        ):
            yield f"{uid} took effect {copy_count} times", message.events


def check_timers(model: Model) -> Violations:
    """P9: a timer is delivered only while it is set, and takes effect unless it is cancelled or
    replaced."""
    timers_after: dict[
        int, dict[str, str]
    ] = {}  # The uid of each timer name after a delivery's commit.
    for id, delivery in sorted(model.deliveries.items()):
        if delivery["queue"] not in (queues.TIMERS, queues.LAGGING):
            continue
        writer_id = get_writer_id(delivery["state"])
        timers = timers_after[id] = dict(timers_after.get(writer_id, {}))
        if (delivery["timer_name"] or delivery["uid"].startswith("t")) and timers.pop(
            delivery["timer_name"], None
        ) != delivery["uid"]:
            yield "a timer that is not set was delivered", [
                model.deliveries.get(writer_id, {}),
                delivery,
            ]
        for timer in delivery["timers"]:
            timers.pop(timer["name"], None)
            if "message" in timer:
                timers[timer["name"]] = timer["message"]["uid"]
    for chain in filter(None, model.chains.values()):
        for uid in timers_after.get(chain[-1]["id"], {}).values():
            yield f"the timer {uid} never took effect", model.messages[uid].events + chain[-1:]


def check_message_ttl(model: Model) -> Violations:
    """P10: a message does not expire early, and outside fault windows it gets no lease after its
    TTL."""
    ttl = queues.MESSAGE_TTL_SECONDS * SECOND
    for delivery in model.by_type["delivery"]:
        message = model.messages.get(delivery["uid"])
        if not message or message.fields["queue"] != queues.MESSAGE_TTL:
            continue
        if delivery["queue"] == queues.EXPIRED:
            if delivery["end"] < message.earliest + ttl - TTL_CLOCK_TOLERANCE:
                yield "the message expired before its TTL", message.events + [delivery]
        elif delivery[
            "start"
        ] > message.stored_by + ttl + TTL_PAUSE_TOLERANCE and not model.find_faults(
            message.earliest, delivery["end"]
        ):
            yield "the message was leased after its TTL", message.events + [delivery]


def count_paced_deliveries(model: Model) -> Iterator[tuple[int, Event]]:
    """Yields, for each receive, the deliveries of the receives that lie within the second from its
    start."""
    deliveries = sorted(
        (event for event in model.by_type["delivery"] if event["queue"] == queues.PACED),
        key=get_start,
    )
    starts = [event["start"] for event in deliveries]
    for index, first in enumerate(deliveries):
        window_end = first["start"] + SECOND
        yield sum(
            event["end"] < window_end
            for event in deliveries[index : bisect.bisect(starts, window_end)]
        ), first


def check_delivery_rate(model: Model) -> Violations:
    """P11: in any second, a queue grants at most 10% more than its limit, plus one message per
    shard."""
    queue_id = next(
        (
            event["queue_id"]
            for event in model.by_type["queue_id"]
            if event["queue"] == queues.PACED
        ),
        0,
    )
    shard_count = max(
        (
            sum(start >> 32 <= queue_id <= (end - 1) >> 32 for start, end in event["ranges"])
            for event in model.by_type["reconfigure"]
            if "ranges" in event
        ),
        default=1,
    )
    for count, first in count_paced_deliveries(model):
        if count > 1.1 * queues.PACED_DELIVERIES_PER_SECOND + shard_count:
            yield f"{count} deliveries in one second, from {shard_count} shards", [first]


def check_quotas(model: Model) -> Violations:
    """P12: a quota refuses only requests that add bytes under it, and max_queues is never
    exceeded."""
    for event in model.by_type["send"] + model.by_type["commit"]:
        if event["result"] == "QUOTA_EXCEEDED":
            messages = (
                model.deliveries[event["delivery"]]["outputs"] if "delivery" in event else [event]
            )
            if all(message["queue"] != queues.QUOTA for message in messages):
                yield f"a quota refused a {event['type']} that adds no bytes under it", [event]
    for event in filter_successes(model.by_type["counted_queues"]):
        if event["count"] > queues.MAX_COUNTED_QUEUES:
            yield f"there are more than {queues.MAX_COUNTED_QUEUES} queues under the quota", [event]
