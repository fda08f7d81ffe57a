"""Compares a restored cluster with the history of the cluster from which its backup came."""

import itertools

from history import Event, Violations, filter_successes, get_version, group_by
from model import Message, Model


class RestoredBackup:
    """The commits and messages of the backup that was restored."""

    def __init__(self, model: Model, restore: Event) -> None:
        self.backup = next(
            event
            for event in model.by_type["backup"]
            if event.get("backup_id") == restore["backup_id"]
        )
        self.queues = {event["queue"] for event in model.by_type["restored_states"]}
        self.states = {
            (event["queue"], key): state
            for event in model.by_type["restored_states"]
            for key, state in event["states"].items()
        }
        self.messages = group_by(
            filter_successes(model.by_type["restored_message"]), lambda event: event["uid"]
        )
        self.commit_ids = {
            delivery["id"]
            for queue_key, state in self.states.items()
            for delivery in model.chains.get(queue_key, [])[: get_version(state)]
        }
        self.committed_uids = {model.deliveries[id]["uid"] for id in self.commit_ids}

    def contains_message(self, uid: str) -> bool:
        """Returns whether the backup has the message or its commit."""
        return uid in self.messages or uid in self.committed_uids


def get_restored_backups(model: Model) -> list[RestoredBackup]:
    return [
        RestoredBackup(model, restore) for restore in filter_successes(model.by_type["restore"])
    ]


def check_restored_states(model: Model) -> Violations:
    """A backup restores, and has every state that was committed before it began, and none from
    after its end."""
    if filter_successes(model.by_type["backup"]) and not filter_successes(model.by_type["restore"]):
        yield "the backup was not restored", model.by_type["restore"]
    for restored in get_restored_backups(model):
        for queue_key in restored.states.keys() | {
            key for key in model.chains if key[0] in restored.queues
        }:
            chain = model.chains.get(queue_key, [])
            state = restored.states.get(queue_key)
            included, excluded = chain[: get_version(state)], chain[get_version(state) :]
            if state != (included[-1]["new_state"] if included else None):
                yield f"{queue_key} has the uncommitted state {state}", [restored.backup]
            elif included and model.get_commit_start(included[-1]) > restored.backup["end"]:
                yield "the backup has a commit from after its end", [restored.backup, included[-1]]
            if excluded and model.visible_at[excluded[0]["id"]] < restored.backup["start"]:
                yield "the backup lacks an earlier commit", [restored.backup, excluded[0]]


def check_restored_messages(model: Model) -> Violations:
    """A backup has each earlier message once, either intact or committed."""
    for restored in get_restored_backups(model):
        for uid, copies in restored.messages.items():
            message = model.messages.get(uid)
            if (
                not message
                or not message.permitted
                or any(
                    message.fields[name] != copies[0][name] for name in ("queue", "key", "checksum")
                )
            ):
                yield f"the backup has {uid}, which was not stored or differs", copies
            if len(copies) > 1 or uid in restored.committed_uids:
                yield f"{uid} takes effect twice after the restore", copies
            if (
                message
                and message.stored_by < restored.backup["start"]
                and any(
                    event["message_id"] != copies[0]["message_id"]
                    for event in model.deliveries_by_uid.get(uid, ())
                )
            ):
                yield f"{uid} has another ID after the restore", copies + model.deliveries_by_uid[
                    uid
                ]
        for uid, message in model.messages.items():
            if (
                message.required
                and message.fields["queue"] in restored.queues
                and message.stored_by < restored.backup["start"]
                and not restored.contains_message(uid)
                and not may_lack_state(model, restored, message)
            ):
                yield f"the backup lacks {uid}", [restored.backup] + message.events


def may_lack_state(model: Model, restored: RestoredBackup, message: Message) -> bool:
    """Returns whether the backup may have the commit of an unkeyed message, which no state
    shows."""
    return not message.fields["key"] and any(
        model.get_commit_start(event) < restored.backup["end"]
        for event in model.deliveries_by_uid.get(message.fields["uid"], ())
    )


def check_restored_commits(model: Model) -> Violations:
    """A backup has no commit in part: it has all of a commit's outputs and its state, or none."""
    for restored in get_restored_backups(model):
        for id in model.effective_ids:
            delivery = model.deliveries[id]
            present = {
                restored.contains_message(output["uid"])
                for output in delivery["outputs"]
                if output["queue"] in restored.queues and model.messages[output["uid"]].required
            }
            if delivery["queue"] in restored.queues and delivery["key"]:
                present.add(id in restored.commit_ids)
            elif delivery["uid"] in restored.messages:
                present.add(False)
            if len(present) > 1:
                yield "the backup has a part of a commit", [
                    restored.backup
                ] + model.get_lease_events(delivery)


def check_restored_order(model: Model) -> Violations:
    """A restored key delivers its messages without a delay in the original order, with higher
    tokens."""
    for restored in get_restored_backups(model):
        for queue_key, chain in model.chains.items():
            copies = [
                restored.messages[delivery["uid"]][0]
                for delivery in chain
                if delivery["uid"] in restored.messages
                and not model.messages[delivery["uid"]].fields["delay_ms"]
                and model.messages[delivery["uid"]].stored_by < restored.backup["start"]
            ]
            for first, second in itertools.pairwise(
                model.deliveries_by_key[queue_key][-1:] + copies
            ):
                if first["token"] >= second["token"]:
                    yield "the order or the tokens differ after the restore", [first, second]
