"""Executes the commands of the conformance suite; ClientProcess.java describes them."""

import json
import ssl
import sys
import time
from base64 import b64decode

import tiller


def parse_destination(name):
    return tiller.Topic(name[1:]) if name.startswith("#") else name


def parse_message(fields):
    return fields | {"queue": parse_destination(fields["queue"]), "body": b64decode(fields["body"])}


class Driver:
    def connect(self, urls, bootstrap, send_timeout_ms):
        self.client = tiller.Client(urls, send_timeout=send_timeout_ms / 1000, trace_context=dict)
        self.producer = self.client.open_producer()
        self.futures = []
        self.deferred_ids = set()

    def open(self, name, previous_epoch):
        self.producer = self.client.open_named_producer(name, previous_epoch)
        return [self.producer.epoch, self.producer.initial_sequence]

    def send(self, messages):
        for message in messages:
            self.futures.append(self.producer.send(**parse_message(message)))

    def send_idempotent(self, message, idempotency_key):
        fields = parse_message(message)
        receipt = self.client.send_idempotent(**fields, idempotency_key=idempotency_key)
        return [receipt.message_id, receipt.duplicate]

    def subscribe(self, topic, queue, header_equals):
        self.client.put_topic(topic)
        self.client.put_subscription(topic, queue, header_equals)

    def unsubscribe(self, topic, queue):
        self.client.delete_subscription(topic, queue)

    def administer(self, urls, token, ca_file, name):
        context = ssl.create_default_context(cafile=ca_file)
        with tiller.Client(urls, token=token, ssl_context=context) as client:
            client.put_topic(name)
            client.put_subscription(name, name)
            results = [client.get_topic(name)["subscriptions"][0]["queue"]]
            results.append(len(client.list_topics(name)))
            client.delete_topic(name)
            results.append(len(client.list_topics(name)))
            client.set_quota(name, max_queues=7)
            results += [q["max_queues"] for q in client.list_quotas() if q["prefix"] == name]
            client.delete_quota(name)
            results.append(sum(quota["prefix"] == name for quota in client.list_quotas()))
            results.append(client.rotate_token(name))
            client.cancel_token_rotation(name)
            results.append(client.rotate_token(name))
            client.finish_token_rotation(name)
            return results

    def flush(self):
        self.producer.flush()
        errors = [future.exception(timeout=0) for future in self.futures]
        self.futures.clear()
        return [error.code if error else "SAVED" for error in errors]

    def work(self, queue, output_queue):
        def handle_message(message, transaction):
            if message.timer_name is not None:
                self.forward_timer(message, transaction, output_queue)
                return
            if "timers" in message.headers:
                transaction.set_timer("cancelled", 0)
                transaction.set_timer("kept", 0.05, message.body)
                transaction.cancel_timer("cancelled")
            count = int(transaction.state or 0) + 1
            if message.key is not None:
                transaction.set_state(str(count))
            if "delete_state" in message.headers:
                transaction.delete_state()
            transaction.send(
                parse_destination(message.headers.get("output_queue", output_queue)),
                message.key,
                message.body,
                headers={"count": str(count), "attempt": str(message.attempt)},
            )
            if message.attempt == 1:
                time.sleep(int(message.headers.get("sleep_ms", 0)) / 1000)
                if key := message.headers.get("send_idempotent"):
                    self.client.send_idempotent(
                        output_queue, key, message.body, idempotency_key=key
                    )
                if "throw" in message.headers:
                    raise RuntimeError(message.headers["throw"])
                if "nack" in message.headers:
                    transaction.nack(0)
                if "dead_letter" in message.headers:
                    transaction.dead_letter(message.headers["dead_letter"])
                if "park" in message.headers:
                    transaction.park(message.headers["park"])

        self.client.start_worker(queue, handle_message, concurrency=8)

    def forward_timer(self, message, transaction, output_queue):
        if message.message_id not in self.deferred_ids:
            self.deferred_ids.add(message.message_id)
            transaction.defer(0.01)
        summary = f"{message.timer_name} {message.attempt} {message.stored_at.year >= 2025}"
        transaction.send(output_queue, "timer", message.body, headers={"summary": summary.lower()})
        transaction.send(output_queue, "expiring", b"", ttl=0.0001)

    def close(self, timeout_ms):
        self.client.close(timeout_ms / 1000)


driver = Driver()
for line in sys.stdin:
    name, arguments = json.loads(line)
    try:
        result = getattr(driver, name)(**arguments)
    except tiller.TillerError as error:
        result = [error.code]
    print(json.dumps(result or []), flush=True)
