"""Reads a history, and has the functions on its events. Times are microseconds."""

import bisect
import itertools
import json
import lzma
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

import queues

Event = dict[str, Any]
Violations = Iterator[tuple[str, list[Event]]]  # Descriptions with excerpts of the history.
Observation = tuple[float, int, Event]
Item = TypeVar("Item")

SUCCESS = {"OK", "DUPLICATE"}
UNKNOWN = "OUTCOME_UNKNOWN"
SECOND = 1_000_000
CLOCK_TOLERANCE = 5_000  # Brokers measure delays in wall-clock milliseconds.


def read_history(path: str) -> list[Event]:
    """Returns the events, with one message for each possible copy of a topic's message."""
    events = []
    with lzma.open(path, "rt") if path.endswith(".xz") else open(path) as lines:
        for event in map(json.loads, lines):
            if (
                event["type"] in ("delivery", "restored_message")
                and event["queue"] in queues.SUBSCRIBERS
            ):
                event["uid"] += "@" + event["queue"]
            if event["type"] == "delivery":
                event["outputs"] = [
                    copy for output in event["outputs"] for copy in expand_topic(output)
                ]
            events += expand_topic(event) if event["type"] == "send" else [event]
    return events


def expand_topic(message: Event) -> list[Event]:
    if message["queue"] != queues.TOPIC:
        return [message]
    return [
        message | {"queue": queue, "uid": f"{message['uid']}@{queue}"}
        for queue in queues.SUBSCRIBERS
    ]


def get_original_uid(uid: str) -> str:
    """Returns the uid of the topic's message if `uid` names a copy."""
    return uid.split("@")[0]


def get_start(event: Event) -> float:
    return float(event["start"])


def get_token(event: Event) -> int:
    return int(event["token"])


def get_version(state: str | None) -> int:
    return int(state.split(":")[0]) if state else 0


def get_writer_id(state: str | None) -> int:
    """Returns the ID of the delivery whose commit wrote `state`, or 0."""
    return int(state.split(":")[1]) if state else 0


def get_queue_key(event: Event) -> tuple[str, str]:
    return event["queue"], event["key"]


def group_by(
    items: Iterable[Item], get_group: Callable[[Item], Any]
) -> defaultdict[Any, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_group(item)].append(item)
    return groups


def filter_successes(events: Iterable[Event]) -> list[Event]:
    return [event for event in events if event["result"] in SUCCESS]


def get_first_end(events: Iterable[Event]) -> float:
    return min((float(event["end"]) for event in events), default=math.inf)


def get_higher_observation(first: Observation, second: Observation) -> Observation:
    return second if second[1] > first[1] else first


def find_real_time_inversions(
    earlier_candidates: list[Observation], later_candidates: list[Observation]
) -> Iterator[list[Event]]:
    """Takes (end, value, event) and (start, value, event) triples, and yields the event pairs in
    which the operation that started later has the lower value."""
    completed = sorted(earlier_candidates, key=lambda item: item[0])
    end_times = [item[0] for item in completed]
    maxima = list(itertools.accumulate(completed, get_higher_observation))
    for start, value, event in later_candidates:
        index = bisect.bisect_left(end_times, start)
        if index and maxima[index - 1][1] > value:
            yield [maxima[index - 1][2], event]
