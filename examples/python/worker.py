#!/usr/bin/env python3
"""A worker that uses only the standard library and the HTTP API.

It counts each key's messages in the key's state, and forwards each message with its number.
On a secured cluster, set TILLER_TOKEN, and set SSL_CERT_FILE to the cluster's ca.pem.
"""

import argparse
import http.client
import json
import logging
import os
import time
import urllib.error
import urllib.request

WAIT_MS = 10_000
REQUEST_TIMEOUT_S = 30
RETRY_DELAY_S = 0.5
# The outcome of a very old lease stays unknown, so its requests cannot be repeated without limit.
MAX_ATTEMPT_COUNT = 120
RETRYABLE_STATUSES = {429, 502, 503, 504}
CLUSTER_HEADER = "Tiller-Cluster-Id"

# The first reply adds its cluster's ID, so that any other cluster refuses the later requests.
headers = {"Content-Type": "application/json"}


class RequestError(Exception):
    """The last attempt was refused or got no answer. An earlier attempt may have taken effect."""


def post_json(url, body):
    """Returns the reply. Repeats a request that has no final answer, which is always safe."""
    if token := os.environ.get("TILLER_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
                if cluster_id := response.headers[CLUSTER_HEADER]:
                    headers[CLUSTER_HEADER] = cluster_id
                return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code not in RETRYABLE_STATUSES:
                raise RequestError(error.read().decode()) from None
            logging.warning("Retrying after status %d", error.code)
        except (OSError, http.client.HTTPException) as error:
            logging.warning("Retrying after %r", error)
        time.sleep(RETRY_DELAY_S)
    raise RequestError(f"no final answer after {MAX_ATTEMPT_COUNT} attempts")


def handle_message(delivery, output_queue):
    """Returns the commit for `delivery`. It may run more than once, but one commit takes effect."""
    count = int(delivery["state"] or 0) + 1
    output = {"queue": output_queue, "key": delivery["key"], "body": f"{count}: {delivery['body']}"}
    if delivery["key"] is None:  # Only a key has a state.
        return {"outputs": [output]}
    return {"state": str(count), "outputs": [output]}


def process_delivery(base_url, delivery, output_queue):
    lease_url = f"{base_url}/v1/leases/{delivery['lease']}"
    try:
        post_json(f"{lease_url}/commit", handle_message(delivery, output_queue))
    except Exception as error:
        logging.warning("Message %s failed: %r", delivery["message_id"], error)
        try:
            post_json(f"{lease_url}/nack", {"error": repr(error)})
        except RequestError as nack_error:
            logging.warning("The nack failed; an uncommitted message is delivered again: %s", nack_error)


def receive_deliveries(receive_url):
    """Returns no deliveries while the queue is missing, forbidden or unavailable."""
    try:
        return post_json(receive_url, {"max_messages": 10, "wait_ms": WAIT_MS})["deliveries"]
    except RequestError as error:
        logging.warning("The receive failed: %s", error)
        time.sleep(RETRY_DELAY_S)
        return []


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_url", help="a broker's HTTP address, such as http://localhost:7401")
    parser.add_argument("input_queue")
    parser.add_argument("output_queue")
    arguments = parser.parse_args()
    receive_url = f"{arguments.base_url}/v1/queues/{arguments.input_queue}/receive"
    while True:
        for delivery in receive_deliveries(receive_url):
            process_delivery(arguments.base_url, delivery, arguments.output_queue)


if __name__ == "__main__":
    main()
