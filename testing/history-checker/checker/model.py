"""Indexes a history and derives which commits took effect."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

import queues
from history import (
    Event,
    UNKNOWN,
    filter_successes,
    get_first_end,
    get_original_uid,
    get_queue_key,
    get_version,
    get_writer_id,
    get_start,
    get_token,
    group_by,
)


@dataclass(slots=True)
class Message:
    """A sent message or a proposed output."""

    fields: Event  # uid, queue, key, delay_ms and checksum.
    events: list[Event]  # The sends, or the delivery and commits, that created it.
    required: bool  # It must take effect.
    permitted: bool  # It may take effect.
    earliest: float  # It cannot join its key's order before this time.
    stored_by: float  # A client knew at this time that it was stored.
    stream: tuple[object, ...]  # Its producer, or the key whose commit emitted it.
    position: tuple[int, ...]  # Its order within the stream.


class Model:
    """Every commit's state names its delivery, so following the states back from each key's final
    read yields that key's commits in order, including those with an unknown outcome."""

    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.by_type = group_by(events, lambda event: event["type"])
        deliveries = self.by_type["delivery"]
        self.deliveries = {event["id"]: event for event in deliveries}
        self.deliveries_by_uid = group_by(deliveries, lambda event: event["uid"])
        self.deliveries_by_key = group_by(
            sorted((event for event in deliveries if event["key"]), key=get_token),
            get_queue_key,
        )
        self.commits = group_by(self.by_type["commit"], lambda event: event["delivery"])
        self.opens = group_by(
            filter_successes(self.by_type["open"]), lambda event: event["producer"]
        )
        self.closes = group_by(
            filter_successes(self.by_type["session_close"]), lambda event: event["producer"]
        )
        self.lease_requests = group_by(
            self.by_type["nack"] + self.by_type["release"] + self.by_type["renew"],
            lambda event: event["delivery"],
        )
        self.reads = filter_successes(
            self.by_type["read"] + self.by_type["final_read"] + self.by_type["token_use"]
        )
        self.chains = {
            get_queue_key(read): self._build_chain(read)
            for read in filter_successes(self.by_type["final_read"])
        }
        self.effective_ids = {event["id"] for chain in self.chains.values() for event in chain}
        self.effective_ids.update(
            event["id"]
            for event in deliveries
            if not event["key"] and self._get_direct_observations(event)
        )
        self.effects_by_uid = group_by(
            (self.deliveries[id] for id in self.effective_ids), lambda event: event["uid"]
        )
        self.visible_at = self._compute_visibility_times()
        self.messages = dict(self._build_sent_messages()) | dict(self._build_outputs())
        self._apply_subscriptions()
        self.fault_windows = [
            (fault, self._get_recovery_time(fault)) for fault in self.by_type["fault"]
        ]

    def get_commit_start(self, delivery: Event) -> float:
        return min(
            (float(commit["start"]) for commit in self.commits[delivery["id"]]), default=math.inf
        )

    def get_lease_events(self, delivery: Event) -> list[Event]:
        return (
            [delivery] + self.commits[delivery["id"]] + self.lease_requests.get(delivery["id"], [])
        )

    def find_faults(self, start: float, end: float) -> list[Event]:
        """Returns the faults whose window, from injection to recovery, overlaps [start, end]."""
        return [
            fault
            for fault, recovered_at in self.fault_windows
            if fault["start"] <= end and start <= recovered_at
        ]

    def _get_recovery_time(self, fault: Event) -> float:
        return get_first_end(
            event
            for event in self.by_type["recovery"]
            if event["healthy"] and event["start"] >= fault["end"]
        )

    def _build_chain(self, final_read: Event) -> list[Event]:
        chain: dict[int, Event] = {}
        delivery = self.deliveries.get(get_writer_id(final_read["state"]))
        while delivery and delivery["id"] not in chain:
            chain[delivery["id"]] = delivery
            delivery = self.deliveries.get(get_writer_id(delivery["state"]))
        return list(reversed(chain.values()))

    def _get_direct_observations(self, delivery: Event) -> list[Event]:
        """Returns the successful commit replies of `delivery` and the deliveries of its outputs."""
        return filter_successes(self.commits[delivery["id"]]) + [
            event
            for output in delivery["outputs"]
            for event in self.deliveries_by_uid.get(output["uid"], ())
        ]

    def _compute_visibility_times(self) -> dict[int, float]:
        """Returns when any part of each effective commit was first visible to a client."""
        times = {
            id: get_first_end(self._get_direct_observations(self.deliveries[id]))
            for id in self.effective_ids
        }
        for event in self.reads + self.by_type["delivery"]:
            writer_id = get_writer_id(event["state"])
            # A delivery with the next token may belong to the same run, and then sees uncommitted
            # state.
            if writer_id in times and event.get("token") != self.deliveries[writer_id]["token"] + 1:
                times[writer_id] = min(times[writer_id], event["end"])
        for peek in filter_successes(self.by_type["peek"]):
            for uid, _, _ in peek["messages"]:
                writer_id = int(uid[1:].split(".")[0]) if uid.startswith("o") else 0
                if writer_id in times:
                    times[writer_id] = min(times[writer_id], peek["end"])
        return times

    def _build_sent_messages(self) -> Iterator[tuple[str, Message]]:
        for uid, sends in group_by(self.by_type["send"], lambda event: event["uid"]).items():
            first = min(sends, key=get_start)
            successes = filter_successes(sends)
            valid = first["kind"] not in ("gap", "resend", "fenced", "closed", "conflict")
            covering_opens = [
                event
                for event in self.opens.get(first["producer"], ())
                if event["next_sequence"] > first["sequence"]
            ]
            covering_opens += self.closes.get(first["producer"], ())
            yield uid, Message(
                fields=first,
                events=sends,
                required=valid and bool(successes),
                permitted=valid
                and (bool(successes) or any(send["result"] == UNKNOWN for send in sends)),
                earliest=first["start"] + first["delay_ms"] * 1000,
                stored_by=get_first_end(successes + covering_opens),
                stream=(first["producer"],),
                position=(first["sequence"],),
            )

    def _build_outputs(self) -> Iterator[tuple[str, Message]]:
        for id, delivery in self.deliveries.items():
            for index, output in enumerate(delivery["outputs"]):
                yield output["uid"], Message(
                    fields=output,
                    events=self.get_lease_events(delivery),
                    required=id in self.effective_ids,
                    permitted=id in self.effective_ids,
                    earliest=self.get_commit_start(delivery) + output["delay_ms"] * 1000,
                    stored_by=self.visible_at.get(id, math.inf),
                    stream=(delivery["queue"], delivery["key"] or id),
                    position=(get_version(delivery["new_state"]), index),
                )
            for timer in delivery["timers"]:
                if "message" in timer:  # check_timers decides which timers must take effect.
                    yield timer["message"]["uid"], Message(
                        fields=timer["message"],
                        events=self.get_lease_events(delivery),
                        required=False,
                        permitted=id in self.effective_ids,
                        earliest=self.get_commit_start(delivery)
                        + timer["message"]["delay_ms"] * 1000,
                        stored_by=self.visible_at.get(id, math.inf),
                        stream=("timer", id),
                        position=(0,),
                    )

    def _apply_subscriptions(self) -> None:
        """Decides which copies of topics' messages may and must exist."""
        changes = sorted(
            self.by_type["subscribe"] + self.by_type["unsubscribe"],
            key=get_start,
        )
        stable_periods = [
            (change["end"], following["start"], change["type"] == "subscribe")
            for change, following in itertools.pairwise(changes + [{"start": math.inf}])
            if change["result"] == "OK"
        ]
        for uid, message in self.messages.items():
            if "@" not in uid:
                continue
            deliveries = [
                event
                for queue in queues.SUBSCRIBERS
                for event in self.deliveries_by_uid.get(f"{get_original_uid(uid)}@{queue}", ())
            ]
            # No copy is delivered before all are stored.
            message.stored_by = min(message.stored_by, get_first_end(deliveries))
            message.required |= message.permitted and bool(deliveries)
            if message.fields["queue"] == queues.FILTERED and message.fields["color"] != "red":
                message.required = message.permitted = False
            elif message.fields["queue"] == queues.TOGGLED:
                sent_at = message.earliest - message.fields["delay_ms"] * 1000
                subscribed = next(
                    (
                        value
                        for start, end, value in stable_periods
                        if start < sent_at and message.stored_by < end
                    ),
                    None,
                )
                message.required &= subscribed is True
                message.permitted &= subscribed is not False
