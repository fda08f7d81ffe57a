"""Usage: corrupt.py HISTORY. Shows that every check can fail.

For each check, corrupt_<check> edits a copy of a recorded history, and the check must then report
more violations than for the original. The history must be from a secured cluster, and
needs a restored backup and a period without faults.
"""

import gc
import itertools
import multiprocessing
import sys

from collections.abc import Callable

import admin_checks
import backup_checks
import lease_checks
import order_checks
import queues
from checks import CHECKS
from history import Event, SECOND, filter_successes, get_queue_key, get_version, read_history
from model import Message, Model


def find_delivery(
    model: Model, predicate: Callable[[Event, Message], object] = lambda delivery, message: True
) -> tuple[Event, Message]:
    """Returns an acknowledged, keyed delivery that satisfies `predicate`, and its message."""
    return next(
        (delivery, model.messages[delivery["uid"]])
        for delivery in model.by_type["delivery"]
        if delivery["key"]
        and delivery["queue"].startswith(("p.in", "p.out"))
        and filter_successes(model.commits[delivery["id"]])
        and predicate(delivery, model.messages[delivery["uid"]])
    )


def swap_effects(model: Model, predicate: Callable[[Message, Message], object]) -> None:
    """Swaps the first two consecutive effects of a key whose messages satisfy `predicate`."""
    first, second = next(
        (first[1], second[1])
        for chain in order_checks.iterate_ordered_chains(model)
        for first, second in itertools.pairwise(chain)
        if not first[0].fields["delay_ms"]
        and not second[0].fields["delay_ms"]
        and predicate(first[0], second[0])
    )
    first["uid"], second["uid"] = second["uid"], first["uid"]


def add_partition(model: Model, broker_count: int) -> None:
    send = next(
        event for event in filter_successes(model.by_type["send"]) if event["via"] == "http-1"
    )
    start, end = send["start"] - 1, send["end"] + 1
    model.events.append(
        {
            "type": "fault",
            "fault": "isolate",
            "brokers": list(range(1, broker_count + 1)),
            "result": "OK",
            "start": start,
            "end": end,
            "blocked_from": start,
            "blocked_until": end,
        }
    )


def delay_commit(model: Model, lateness: int) -> None:
    delivery, _ = find_delivery(
        model,
        lambda d, _: "lease_ms" in d
        and not model.lease_requests.get(d["id"])
        and d["run_token"] == d["token"]
        and not model.find_faults(d["start"], d["end"] + 4 * SECOND),
    )
    for commit in model.commits[delivery["id"]]:
        commit["start"] = delivery["end"] + delivery["lease_ms"] * 1000 + lateness


def corrupt_no_loss(model: Model) -> None:
    """Roll back the last commit of a key, for a message that was reported saved."""
    read = next(
        read
        for read in model.by_type["final_read"]
        if read["queue"] == "p.in0"
        and read["state"]
        and model.messages[model.chains[get_queue_key(read)][-1]["uid"]].required
    )
    read["state"] = model.chains[get_queue_key(read)][-1]["state"]


def corrupt_no_duplicate_effect(model: Model) -> None:
    """Apply one message twice."""
    chain = next(chain for chain in model.chains.values() if len(chain) > 1)
    chain[1]["uid"] = chain[0]["uid"]


def corrupt_no_unexpected_message(model: Model) -> None:
    """Answer FENCED_EPOCH to a stored send."""
    for send in find_delivery(model, lambda _, message: "epoch" in message.fields)[1].events:
        send["result"] = "FENCED_EPOCH"


def corrupt_content(model: Model) -> None:
    """Flip a bit of a delivery's checksum."""
    find_delivery(model)[0]["checksum"] ^= 1


def corrupt_commit_answers(model: Model) -> None:
    """Answer LEASE_EXPIRED to an effective commit."""
    model.commits[find_delivery(model)[0]["id"]][0]["result"] = "LEASE_EXPIRED"


def corrupt_producer_epochs(model: Model) -> None:
    """Accept a send from a fenced epoch."""
    next(send for send in model.by_type["send"] if send["kind"] == "fenced")["result"] = "OK"


def corrupt_producer_sequences(model: Model) -> None:
    """Decrement the next_sequence of a takeover."""
    next(event for event in model.opens["named-a"] if event["next_sequence"] > 1)[
        "next_sequence"
    ] -= 1


def corrupt_send_order(model: Model) -> None:
    """Swap two messages of one producer."""
    swap_effects(model, lambda first, second: first.stream == second.stream)


def corrupt_real_time_order(model: Model) -> None:
    """Swap two non-concurrent messages of different producers."""
    swap_effects(
        model,
        lambda first, second: (
            "producer" in first.fields
            and first.stream != second.stream
            and first.stored_by < second.earliest
        ),
    )


def corrupt_atomic_visibility(model: Model) -> None:
    """Move an output of a visible commit behind a later probe."""
    swap_effects(
        model,
        lambda first, second: (
            "producer" not in first.fields
            and "producer" in second.fields
            and first.stored_by < second.earliest
        ),
    )


def corrupt_delays(model: Model) -> None:
    """Deliver a delayed message 100 ms early."""
    delivery, message = find_delivery(model, lambda _, message: message.fields["delay_ms"] > 1000)
    delivery["end"] = message.earliest - 100_000


def corrupt_linearizable_reads(model: Model) -> None:
    """Return the previous version from a read."""
    read, writer = next(
        (read, writer)
        for read in filter_successes(model.by_type["read"])
        if read["state"]
        for writer in [model.chains[get_queue_key(read)][get_version(read["state"]) - 1]]
        if model.visible_at[writer["id"]] < read["start"]
    )
    read["state"] = writer["state"]


def corrupt_fencing_tokens(model: Model) -> None:
    """Reuse a token."""
    chain = next(chain for chain in model.chains.values() if len(chain) > 1)
    chain[1]["token"] = chain[0]["token"]


def corrupt_lease_isolation(model: Model) -> None:
    """Grant a newer lease of a message before its older lease commits."""
    delivery, _ = find_delivery(model)
    model.events.append(delivery | {"id": -1, "token": delivery["token"] + 1, "outputs": []})


def corrupt_message_ids(model: Model) -> None:
    """Change the ID of a redelivered message."""
    find_delivery(model, lambda d, _: len(model.deliveries_by_uid[d["uid"]]) > 1)[0][
        "message_id"
    ] = "0-0"


def corrupt_dead_letter_attempts(model: Model) -> None:
    """Deliver an attempt beyond max_attempts."""
    next(event for event in model.by_type["delivery"] if event["queue"] == queues.REDRIVEN)[
        "attempt"
    ] = 3


def corrupt_receive_results(model: Model) -> None:
    """Return a message twice from one receive."""
    model.events.append(
        find_delivery(model, lambda d, _: d["via"] == "java")[0] | {"id": -1, "outputs": []}
    )


def add_purge(model: Model, delayed: bool) -> None:
    delivery, message = next(
        (effects[0], model.messages[uid])
        for uid, effects in model.effects_by_uid.items()
        if effects[0]["queue"] == queues.PURGED
        and model.messages[uid].fields["kind"] == "normal"
        and bool(model.messages[uid].fields["delay_ms"]) == delayed
    )
    model.events.append(
        {
            "type": "purge",
            "result": "OK",
            "start": message.stored_by + 1,
            "end": model.get_commit_start(delivery) - 1,
        }
    )


def corrupt_purge(model: Model) -> None:
    """Insert a purge between a send and its commit."""
    add_purge(model, delayed=False)


def corrupt_purge_of_delayed_messages(model: Model) -> None:
    """Insert a purge between a delayed send and its commit."""
    add_purge(model, delayed=True)


def corrupt_queue_deletion(model: Model) -> None:
    """Deliver the state of a deleted queue."""
    for event in admin_checks.get_recreated_deliveries(model):
        event["state"] = "generation 0"


def corrupt_replica_minority(model: Model) -> None:
    """Isolate a broker during a send that it accepted."""
    add_partition(model, broker_count=1)


def corrupt_lease_expiry(model: Model) -> None:
    """Start an effective commit 2 s after its deadline."""
    delay_commit(model, 2 * SECOND)


def corrupt_token_revocation(model: Model) -> None:
    """Accept a revoked token."""
    next(use for _, use in admin_checks.find_revoked_token_uses(model)).update(
        result="OK", state=None
    )


def corrupt_recovery(model: Model) -> None:
    """Report queues that did not drain."""
    model.by_type["queue_drain"][0]["empty"] = False


def corrupt_tokens_after_recreation(model: Model) -> None:
    """Restart the tokens of every generation at 1."""
    for event in admin_checks.get_recreated_deliveries(model):
        event["token"] = 1


def corrupt_lease_duration(model: Model) -> None:
    """Answer LEASE_EXPIRED to a commit early in its lease."""
    delivery, _ = find_delivery(
        model,
        lambda d, _: (
            "lease_ms" in d
            and model.commits[d["id"]][0].get("mode") == "message_count"
            and model.commits[d["id"]][0]["end"] < d["start"] + SECOND
        ),
    )
    model.commits[delivery["id"]][0]["result"] = "LEASE_EXPIRED"


def corrupt_attempts(model: Model) -> None:
    """Count no attempt for a nack."""
    for nack in filter_successes(model.by_type["nack"]):
        for delivery in (
            model.deliveries_by_uid[model.deliveries[nack["delivery"]]["uid"]]
            if "delay_ms" in nack
            else ()
        ):
            delivery["attempt"] = 1


def corrupt_runs(model: Model) -> None:
    """Let a later message of a run change the state without chained_state."""
    run = next(
        run
        for run in lease_checks.group_runs(model)
        if len(run) > 1 and run[1]["id"] in model.effective_ids
    )
    model.commits[run[1]["id"]][0]["mode"] = "unchained"


def corrupt_state_listings(model: Model) -> None:
    """Omit the first keys from the last listing."""
    del [event for event in model.by_type["listing"] if event["keys"]][-1]["keys"][:20]


def corrupt_peeks(model: Model) -> None:
    """Show a message after its commit."""
    next(peek for peek in filter_successes(model.by_type["peek"]) if peek["messages"])["start"] += (
        1000 * SECOND
    )


def corrupt_backlog_peeks(model: Model) -> None:
    """Omit every second message from the pages of a peek."""
    for peek in model.by_type["backlog_peek"]:
        del peek["uids"][::2]


def corrupt_expectations(model: Model) -> None:
    """Accept the reopening of a deleted producer name."""
    next(event for event in model.by_type["expectation"] if event["step"] == "reopen_deleted")[
        "result"
    ] = "OK"


def corrupt_refusal_codes(model: Model) -> None:
    """Report an existing queue as missing."""
    model.by_type["read"][0]["result"] = "QUEUE_NOT_FOUND"


def corrupt_state_ttl(model: Model) -> None:
    """Delete a state at once."""
    model.by_type["ttl_absent"][0]["end"] = 0


def corrupt_transient_outputs(model: Model) -> None:
    """Store an output both in its queue and in the system's dead-letter queue."""
    model.by_type["system_dead_letters"][-1]["messages"].append(
        [filter_successes(model.by_type["transient_effect"])[0]["uid"], "", 0]
    )


def corrupt_bulk_load(model: Model) -> None:
    """Record a gap. HISTORY_FAULTS=rollback_all shows that the handlers detect a real one."""
    model.events.append(
        {"type": "bulk_anomaly", "kind": "delivery", "result": "OK", "start": 0, "end": 0}
    )


def corrupt_final_counts(model: Model) -> None:
    """Omit one message from the count of a redrive."""
    next(event for event in model.by_type["redrive"] if event.get("count"))["count"] -= 1


def corrupt_shard_ranges(model: Model) -> None:
    """Retire a shard whose range no other shard absorbs."""
    ranges = next(event["ranges"] for event in model.by_type["reconfigure"] if "ranges" in event)
    ranges.remove(sorted(ranges)[-2])


def corrupt_idempotent_sends(model: Model) -> None:
    """Answer a repeat with a second message ID."""
    next(
        send
        for send in model.by_type["send"]
        if "idempotency_key" in send and send["result"] == "DUPLICATE"
    )["message_id"] = "0-0"


def corrupt_topic_copies(model: Model) -> None:
    """Deliver a copy that does not match its subscription's filter."""
    uid = next(
        uid
        for uid, effects in model.effects_by_uid.items()
        if effects[0]["queue"] == queues.FILTERED and effects[0]["key"]
    )
    model.messages[uid].fields["color"] = "blue"


def corrupt_timers(model: Model) -> None:
    """Deliver a timer after a commit has cancelled it."""
    previous, delivery = next(
        pair
        for chain in model.chains.values()
        for pair in itertools.pairwise(chain)
        if pair[1]["timer_name"]
    )
    previous["timers"].append({"name": delivery["timer_name"]})


def corrupt_message_ttl(model: Model) -> None:
    """Expire a message a second before its TTL."""
    delivery = next(
        event for event in model.by_type["delivery"] if event["queue"] == queues.EXPIRED
    )
    delivery["end"] = (
        model.messages[delivery["uid"]].earliest + (queues.MESSAGE_TTL_SECONDS - 1) * SECOND
    )


def corrupt_delivery_rate(model: Model) -> None:
    """Run the paced queue's deliveries at four times their speed."""
    for delivery in model.by_type["delivery"]:
        if delivery["queue"] == queues.PACED:
            delivery.update(start=delivery["start"] // 4, end=delivery["end"] // 4)


def corrupt_quotas(model: Model) -> None:
    """Refuse a commit that frees bytes under a quota."""
    next(
        commit
        for commit in model.by_type["commit"]
        if model.deliveries[commit["delivery"]]["queue"] == queues.QUOTA
    )["result"] = "QUOTA_EXCEEDED"


def corrupt_restored_states(model: Model) -> None:
    """Lose the states of a queue in the restore."""
    model.by_type["restored_states"][0]["states"].clear()


def corrupt_restored_messages(model: Model) -> None:
    """Lose a saved message in the restore."""
    start = backup_checks.get_restored_backups(model)[0].backup["start"]
    model.events.remove(
        next(
            event
            for event in model.by_type["restored_message"]
            if event["key"]
            and model.messages[event["uid"]].required
            and model.messages[event["uid"]].stored_by < start
        )
    )


def corrupt_restored_commits(model: Model) -> None:
    """Restore a commit without one of its outputs."""
    commit_ids = backup_checks.get_restored_backups(model)[0].commit_ids
    output_uids = {output["uid"] for id in commit_ids for output in model.deliveries[id]["outputs"]}
    model.events.remove(
        next(event for event in model.by_type["restored_message"] if event["uid"] in output_uids)
    )


def corrupt_restored_order(model: Model) -> None:
    """Deliver each restored key's messages in reverse."""
    for event in model.by_type["restored_message"]:
        event["token"] = 2**64 - event["token"]


def verify_detection(model: Model, name: str) -> None:
    """Runs in a forked process, so the corruption does not affect the parent's history."""
    check, corrupt = CHECKS[name], globals()[f"corrupt_{name}"]
    original_count = len(list(check(model)))
    corrupt(model)
    corrupted_count = len(list(check(Model(model.events))))
    print(
        f"{name}: violations {original_count} -> {corrupted_count}. {corrupt.__doc__}", flush=True
    )
    sys.exit(0 if corrupted_count > original_count else 1)


def main(history_path: str) -> int:
    gc.disable()
    model = Model(read_history(history_path))
    undetected = []
    for name in CHECKS:
        process = multiprocessing.get_context("fork").Process(
            target=verify_detection, args=(model, name)
        )
        process.start()
        process.join()
        if process.exitcode != 0:
            undetected.append(name)
    print(f"corruptions={len(CHECKS)} undetected={','.join(undetected) or 'none'}")
    return 1 if undetected else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
