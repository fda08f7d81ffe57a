"""Checks of the order of effects, and of when they are visible."""

from collections import Counter
from collections.abc import Iterator

import queues
from history import (
    CLOCK_TOLERANCE,
    Event,
    Violations,
    filter_successes,
    find_real_time_inversions,
    get_queue_key,
    get_version,
    group_by,
)
from model import Message, Model


def iterate_ordered_chains(model: Model) -> Iterator[list[tuple[Message, Event]]]:
    for (queue, _), chain in model.chains.items():
        if queue not in (queues.REDRIVEN, queues.EXPIRED):  # Dead-lettering and redrive reorder.
            yield [
                (model.messages[event["uid"]], event)
                for event in chain
                if event["uid"] in model.messages
            ]


def check_send_order(model: Model) -> Violations:
    """P4: a key's effects follow each producer's order, and the order of each source key's
    outputs."""
    for chain in iterate_ordered_chains(model):
        highest: dict[object, tuple[Message, Event]] = {}
        for message, delivery in chain:
            previous, previous_delivery = highest.get(message.stream, (message, delivery))
            if message.position >= previous.position:
                highest[message.stream] = message, delivery
            elif not message.fields["delay_ms"]:
                yield "effects are out of send order", message.events + previous.events + [
                    previous_delivery,
                    delivery,
                ]


def find_overtaken_messages(model: Model) -> Iterator[tuple[Message, list[Event]]]:
    for chain in filter(None, iterate_ordered_chains(model)):
        latest, latest_delivery = chain[0]
        for message, delivery in chain:
            if (
                message is not latest
                and not message.fields["delay_ms"]
                and message.stored_by
                < latest.earliest - (CLOCK_TOLERANCE if latest.fields["delay_ms"] else 0)
            ):
                yield message, message.events + latest.events + [latest_delivery, delivery]
            if message.earliest > latest.earliest:
                latest, latest_delivery = message, delivery


def check_real_time_order(model: Model) -> Violations:
    """P4: a message that was reported saved precedes whatever is sent afterwards."""
    for message, excerpt in find_overtaken_messages(model):
        if "producer" in message.fields:
            yield f"{message.fields['uid']}, saved at {message.stored_by}, was overtaken", excerpt


def check_atomic_visibility(model: Model) -> Violations:
    """P3: once a reply, state, next delivery or output is visible, every output has its
    position."""
    for message, excerpt in find_overtaken_messages(model):
        if "producer" not in message.fields:
            yield f"{message.fields['uid']}, visible at {message.stored_by}, was overtaken", excerpt


def check_delays(model: Model) -> Violations:
    """A delayed send or output is not delivered before it is due."""
    for delivery in model.by_type["delivery"]:
        message = model.messages.get(delivery["uid"])
        if message and message.permitted and delivery["end"] < message.earliest - CLOCK_TOLERANCE:
            yield f"delivered before {message.earliest}", message.events + [delivery]


def check_linearizable_reads(model: Model) -> Violations:
    """A read returns a committed state, at least as new as any that was visible when it started."""
    for queue_key, reads in group_by(model.reads, get_queue_key).items():
        chain = model.chains.get(queue_key, [])
        writers = {delivery["new_state"]: delivery for delivery in chain}
        for read in reads:
            if read["state"] and (
                read["state"] not in writers
                or model.get_commit_start(writers[read["state"]]) > read["end"]
            ):
                yield "the read returned an uncommitted state", [read]
        visible = [
            (model.visible_at[event["id"]], get_version(event["new_state"]), event)
            for event in chain
        ]
        visible += [(read["end"], get_version(read["state"]), read) for read in reads]
        for pair in find_real_time_inversions(
            visible, [(r["start"], get_version(r["state"]), r) for r in reads]
        ):
            yield "the read returned a stale state", pair


def check_state_listings(model: Model) -> Violations:
    """A listing returns exactly once each key that has a state throughout."""
    for listing in model.by_type["listing"]:
        if listing["keys"] is None:
            continue
        expected_keys = {
            key
            for (queue, key), chain in model.chains.items()
            if queue == listing["queue"]
            and chain
            and model.visible_at[chain[0]["id"]] < listing["start"]
        }
        if len(set(listing["keys"])) != len(listing["keys"]) or not expected_keys <= set(
            listing["keys"]
        ):
            yield f"the listing repeats a key or lacks {expected_keys - set(listing['keys'])}", [
                listing
            ]


def check_peeks(model: Model) -> Violations:
    """P3: a peek shows only intact, stored messages whose commit was not visible before it
    started."""
    for peek in filter_successes(model.by_type["peek"]):
        for uid, _, checksum in peek["messages"]:
            message = model.messages.get(uid)
            if not message or not message.permitted or message.fields["checksum"] != checksum:
                yield f"the peek shows {uid}, which is not stored or differs", [peek] + (
                    message.events if message else []
                )
            for effect in model.effects_by_uid.get(uid, ()):
                if model.visible_at[effect["id"]] < peek["start"]:
                    yield f"the peek shows the committed {uid}", [peek] + model.get_lease_events(
                        effect
                    )


def check_backlog_peeks(model: Model) -> Violations:
    """The pages of a peek show exactly once each due message that waits throughout."""
    waiting_periods = [
        (uid, message.stored_by, min(map(model.get_commit_start, model.effects_by_uid[uid])))
        for uid, message in model.messages.items()
        if message.fields["queue"] == queues.LAGGING
        and not message.fields["delay_ms"]
        and uid in model.effects_by_uid
    ]
    for peek in model.by_type["backlog_peek"]:
        counts: Counter[str] = Counter(peek["uids"])
        for uid, start, end in waiting_periods:
            if start < peek["start"] and peek["end"] < end and counts[uid] != 1:
                excerpt = [peek | {"uids": len(peek["uids"])}] + model.messages[uid].events
                yield f"the peek shows {uid} {counts[uid]} times", excerpt
