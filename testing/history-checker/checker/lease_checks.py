"""Checks of leases, fencing tokens, attempts and runs."""

import itertools
from collections.abc import Iterable, Iterator

import queues
from history import (
    CLOCK_TOLERANCE,
    Event,
    Violations,
    filter_successes,
    find_real_time_inversions,
    get_writer_id,
    get_token,
    group_by,
)
from model import Model

LEADER_TRANSFER_TOLERANCE = 1_500_000  # A new leader resumes the shard clock after a grace period.
EARLY_EXPIRY_TOLERANCE = 20_000
MIN_LEASE = 400_000


def get_run_id(delivery: Event) -> tuple[object, ...]:
    return delivery["queue"], delivery["key"] or delivery["id"], delivery["run_token"]


def group_runs(model: Model) -> Iterable[list[Event]]:
    return group_by(
        (event for event in model.by_type["delivery"] if "run_token" in event), get_run_id
    ).values()


def check_fencing_tokens(model: Model) -> Violations:
    """A key's tokens are unique and increase in real time and in commit order, across splits and
    purges."""
    for queue_key, deliveries in model.deliveries_by_key.items():
        for sequence in (deliveries, model.chains.get(queue_key, [])):
            for first, second in itertools.pairwise(sequence):
                if first["token"] >= second["token"]:
                    yield "the token did not increase", [first, second]
        for pair in find_real_time_inversions(
            [(event["end"], event["token"], event) for event in deliveries],
            [
                (event["start"], event["token"], event)
                for event in deliveries
                if event["via"] != "worker"
            ],
        ):
            yield "a later receive returned a lower token", pair


def check_lease_isolation(model: Model) -> Violations:
    """P3: a lease carries the state of the last commit with a lower token. So a replaced lease did
    not commit, and uncommitted state is visible only within its run."""
    for deliveries in model.deliveries_by_key.values():
        committed: Event | None = None
        previous: Event | None = None
        for delivery in deliveries:
            continues_run = (
                previous
                and delivery["token"] == previous["token"] + 1
                and delivery["via"] == previous["via"]
                and delivery["uid"] != previous["uid"]
                and get_writer_id(delivery["state"]) == previous["id"]
            )
            if not continues_run and delivery["state"] != (committed and committed["new_state"]):
                yield "the lease carried another state", (
                    model.get_lease_events(committed) if committed else []
                ) + [delivery]
            if delivery["id"] in model.effective_ids:
                committed = delivery
            previous = delivery


def check_dead_letter_attempts(model: Model) -> Violations:
    """A message leaves for the dead-letter queue after max_attempts."""
    for delivery in model.by_type["delivery"]:
        if (
            delivery["queue"] == queues.REDRIVEN
            and delivery["attempt"] > queues.REDRIVEN_MAX_ATTEMPTS
        ):
            yield f"attempt exceeds max_attempts={queues.REDRIVEN_MAX_ATTEMPTS}", [delivery]


def check_receive_results(model: Model) -> Violations:
    """One receive does not return the same message twice."""
    deliveries = (event for event in model.by_type["delivery"] if event["via"] != "worker")
    for events in group_by(
        deliveries, lambda event: (event["via"], event["start"], event["message_id"])
    ).values():
        if len(events) > 1:
            yield "one receive returned a message twice", events


def find_late_commits(model: Model) -> Iterator[tuple[float, Event]]:
    """Yields (microseconds past the wall-clock deadline, delivery) for leases that were not
    renewed."""
    renewed_run_ids = {
        get_run_id(model.deliveries[event["delivery"]]) for event in model.by_type["renew"]
    }
    for delivery in model.by_type["delivery"]:
        if (
            "lease_ms" in delivery
            and model.commits[delivery["id"]]
            and get_run_id(delivery) not in renewed_run_ids
        ):
            lateness = (
                model.get_commit_start(delivery) - delivery["end"] - delivery["lease_ms"] * 1000
            )
            if lateness > CLOCK_TOLERANCE:
                yield lateness, delivery


def check_lease_expiry(model: Model) -> Violations:
    """P3: outside fault windows, a commit that is later than a leader transfer can explain is
    rejected."""
    for lateness, delivery in find_late_commits(model):
        if (
            delivery["id"] in model.effective_ids
            and lateness > LEADER_TRANSFER_TOLERANCE
            and not model.find_faults(delivery["start"], model.get_commit_start(delivery))
        ):
            yield (
                f"a commit {lateness // 1000} ms after the deadline took effect",
                model.get_lease_events(delivery),
            )


def check_lease_duration(model: Model) -> Violations:
    """P6: a lease that its holder did not end lasts for its duration and its renewals."""
    for run in group_runs(model):
        first = run[0]
        if first["queue"] == queues.PURGED:
            continue
        requests = [event for delivery in run for event in model.get_lease_events(delivery)[1:]]
        deadline = max(
            [first["start"] + first["lease_ms"] * 1000]
            + [
                event["start"] + event["lease_ms"] * 1000
                for event in filter_successes(requests)
                if event["type"] == "renew"
            ]
        )
        ending_times = [
            event["start"]
            for event in requests
            if event["type"] in ("nack", "release") or event.get("mode") == "unchained"
        ]
        valid_until = min([deadline - EARLY_EXPIRY_TOLERANCE] + ending_times)
        if any(
            event["result"] == "LEASE_EXPIRED" and event["end"] < valid_until
            for event in requests
            if event["type"] == "commit"
        ):
            yield f"a commit got LEASE_EXPIRED before {valid_until}", run[:1] + requests
        for delivery in run:
            for other in model.deliveries_by_uid[delivery["uid"]]:
                if (
                    other["queue"] == delivery["queue"]
                    and other["token"] > delivery["token"]
                    and other["end"] < valid_until
                ):
                    yield f"the message was delivered again before {valid_until}", [
                        delivery,
                        other,
                    ] + requests


def check_attempts(model: Model) -> Violations:
    """A nack counts an attempt and delays the next one, and a release counts none."""
    for deliveries in model.deliveries_by_uid.values():
        if len(deliveries) == 1 or deliveries[-1]["queue"] in (
            queues.REDRIVEN,
            queues.PARKED,
            queues.EXPIRED,
        ):
            continue
        for first, second in itertools.pairwise(sorted(deliveries, key=get_token)):
            excerpt = model.get_lease_events(first) + [second]
            if second["attempt"] < first["attempt"]:
                yield "the attempt number decreased", excerpt
            for request in filter_successes(model.lease_requests.get(first["id"], ())):
                if request["type"] == "nack" and "delay_ms" in request:
                    if second["attempt"] == first["attempt"]:
                        yield "a nack counted no attempt", excerpt
                    if (
                        second["end"]
                        < request["start"] + request["delay_ms"] * 1000 - EARLY_EXPIRY_TOLERANCE
                    ):
                        yield "the message was delivered before the nack's delay", excerpt
                elif (
                    request["type"] == "release"
                    and second["attempt"] != first["attempt"]
                    and second["end"] < request["start"] + MIN_LEASE
                ):
                    yield "a release counted an attempt", excerpt


def check_runs(model: Model) -> Violations:
    """A run commits a prefix, message_count is atomic, and a stale state change is refused."""
    for run in group_runs(model):
        effective = [delivery["id"] in model.effective_ids for delivery in run]
        modes = [
            {commit.get("mode") for commit in model.commits[delivery["id"]]} for delivery in run
        ]
        if effective != sorted(effective, reverse=True) or (
            "message_count" in modes[0] and len(set(effective)) > 1
        ):
            yield f"the run's effects are {effective}", [
                event for item in run for event in model.get_lease_events(item)
            ]
        for delivery, is_effective, delivery_modes in zip(run, effective, modes):
            if is_effective and "unchained" in delivery_modes:
                yield (
                    "a second state change without chained_state took effect",
                    model.get_lease_events(delivery),
                )
