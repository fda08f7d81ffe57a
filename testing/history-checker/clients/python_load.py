"""Usage: python_load.py URLS CA_FILE SOURCE SINK SENDS_PER_SECOND. ClientLoad.java runs it.

It sends until its first line of input, and consumes until the end of its input. Each message has a
number within its key, and each state is the number of the key's last committed message.
"""

import json
import os
import random
import ssl
import sys
import threading
import time
from collections import Counter, deque
from concurrent.futures import Future

from tiller import Client, Message, TillerError, Transaction

KEY_COUNT = 200
MAX_UNSAVED_COUNT = 1000

urls, ca_file, source_queue, sink_queue, sends_per_second = sys.argv[1:]
stopping = threading.Event()
sent_counts: Counter[str] = Counter()


class InjectedFailure(Exception):
    pass


def print_event(**fields: object) -> None:
    os.write(sys.stdout.fileno(), json.dumps(fields).encode() + b"\n")


def connect_client(send_timeout: float) -> Client:
    return Client(
        urls,
        token=os.environ.get("TILLER_TOKEN"),
        ssl_context=ssl.create_default_context(cafile=ca_file),
        send_timeout=send_timeout,
    )


def create_body(key: str, number: int) -> str:
    return f"{number}:{key};" * 150


def create_message(key_prefix: str) -> tuple[str, str]:
    time.sleep(2 / float(sends_per_second))
    key = f"{key_prefix}{int(KEY_COUNT * random.random() ** 3)}"
    sent_counts[key] += 1
    return key, create_body(key, sent_counts[key])


def send_anonymously() -> None:
    """The send timeout outlasts every fault, so each send must succeed."""
    with connect_client(300) as client:
        producer = client.open_producer()
        futures = []
        while not stopping.is_set():
            futures.append(producer.send(source_queue, *create_message("a")))
        for future in futures:
            future.result()


def send_with_name() -> None:
    """The send timeout is short, so faults make the producer resume from its stored sequence."""
    client = connect_client(2)
    messages: list[tuple[str, str]] = []
    saved_count = epoch = 0
    while not stopping.is_set() or saved_count < len(messages):
        try:
            with client.open_named_producer(source_queue, epoch) as producer:
                epoch, stored_count = producer.epoch, producer.initial_sequence - 1
                if not saved_count <= stored_count <= len(messages):
                    print_event(kind="next_sequence", got=stored_count + 1, saved=saved_count)
                saved_count = stored_count
                futures: deque[Future[None]] = deque(
                    producer.send(source_queue, *message) for message in messages[stored_count:]
                )
                while futures or not stopping.is_set():
                    if futures and (
                        futures[0].done() or stopping.is_set() or len(futures) > MAX_UNSAVED_COUNT
                    ):
                        futures.popleft().result()
                        saved_count += 1
                    else:
                        messages.append(create_message("n"))
                        futures.append(producer.send(source_queue, *messages[-1]))
        except TillerError:
            time.sleep(0.2)


def handle_message(message: Message, transaction: Transaction) -> None:
    number = int(transaction.state or 0) + 1
    if message.body != create_body(str(message.key), number).encode():
        body = message.body[:20].decode(errors="replace")
        print_event(kind="delivery", queue=message.queue, expected=number, body=body)
    transaction.set_state(str(number))
    if message.queue == source_queue:
        transaction.send(sink_queue, message.key, message.body)
    if not stopping.is_set() and random.random() < 0.01:
        raise InjectedFailure
    if not stopping.is_set() and random.random() < 0.002:
        time.sleep(3)  # Longer than the lease.


def run_workers(queue: str) -> None:
    while True:
        client = connect_client(random.choice([1, 60]))
        client.start_worker(
            queue,
            handle_message,
            concurrency=32 if stopping.is_set() else random.choice([1, 32]),
            max_run_length=random.choice([1, 256]),
            on_error=lambda error, message: None,
        )
        time.sleep(random.uniform(2, 15))
        client.close(random.choice([0, 2]))


def main() -> None:
    threading.excepthook = lambda error: print_event(kind="exception", detail=repr(error.exc_value))
    for queue in (source_queue, source_queue, sink_queue):
        threading.Thread(target=run_workers, args=(queue,), daemon=True).start()
    senders = [
        threading.Thread(target=send, daemon=True) for send in (send_anonymously, send_with_name)
    ]
    for sender in senders:
        sender.start()
    if sys.stdin.readline():
        stopping.set()
        for sender in senders:
            sender.join()
        print_event(sent_counts=sent_counts)
        sys.stdin.read()


if __name__ == "__main__":
    main()
