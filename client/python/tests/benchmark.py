"""Times and verifies a two-stage pipeline; see client/benchmark."""

import sys
import threading
import time
import uuid
from itertools import count

import tiller

CONCURRENCY = 256
INDEX_BYTES = 4
urls = sys.argv[1]
message_count, body_bytes, key_count, round_count = map(int, sys.argv[2:6])
is_sequential = sys.argv[6:] == ["sequential"]


def send_messages(client, queue):
    padding = b"\xff" * (body_bytes - INDEX_BYTES)
    with client.open_producer() as producer:
        for index in range(message_count):
            producer.send(queue, f"key-{index % key_count}", index.to_bytes(INDEX_BYTES) + padding)
    assert client.get_queue(queue)["stored_total"] == message_count


def process_messages(client, dispatch, billing, queues, **options):
    """Drains `queues`, and returns the commits per second."""
    finished = threading.Event()
    commit_numbers = count(1)
    errors = []

    def handle_message(message, transaction):
        index = int.from_bytes(message.body[:INDEX_BYTES])
        state = transaction.state
        expected = int.from_bytes(state) + key_count if state else index % key_count
        assert (index, len(message.body)) == (expected, body_bytes)
        transaction.set_state(message.body[:INDEX_BYTES])
        if message.queue == dispatch:
            transaction.send(billing, message.key, message.body)

    def on_commit(message, error):
        if not error and next(commit_numbers) == len(queues) * message_count:
            finished.set()

    def on_error(error, message):
        errors.append(error)
        finished.set()

    start_time = time.monotonic()
    for queue in queues:
        client.start_worker(
            queue, handle_message, on_commit=on_commit, on_error=on_error, **options
        )
    finished.wait()
    assert not errors, errors
    return round(len(queues) * message_count / (time.monotonic() - start_time))


for _ in range(round_count):
    with tiller.Client(urls) as client:
        queues = [client.put_queue(str(uuid.uuid4()))["name"] for _ in range(2)]
        start_time = time.monotonic()
        send_messages(client, queues[0])
        send_rate = message_count / (time.monotonic() - start_time)
        if is_sequential:
            rates = [
                process_messages(client, *queues, [queue], max_run_length=1) for queue in queues
            ]
            print(f"Python: {rates[0]} commits/s with an output, {rates[1]} without", flush=True)
        else:
            commit_rate = process_messages(client, *queues, queues, concurrency=CONCURRENCY)
            print(f"Python: {send_rate:.0f} sends/s, {commit_rate} commits/s", flush=True)
