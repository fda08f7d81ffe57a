#!/usr/bin/env python3
"""Counts each key's messages in the key's state, and forwards each message with its number.

On a secured cluster, set TILLER_TOKEN, and set SSL_CERT_FILE to the cluster's ca.pem.
"""

import argparse
import os
from functools import partial

from tiller import Client, Message, Transaction


def forward_message(output_queue: str, message: Message, transaction: Transaction) -> None:
    """May run more than once for `message`, but only one transaction takes effect."""
    count = int(transaction.state or 0) + 1
    if message.key is not None:  # Only a key has a state.
        transaction.set_state(str(count))
    transaction.send(output_queue, message.key, f"{count}: {message.body.decode()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", help="HTTP addresses of brokers, such as http://localhost:7401")
    parser.add_argument("input_queue")
    parser.add_argument("output_queue")
    arguments = parser.parse_args()
    with Client(arguments.urls, token=os.environ.get("TILLER_TOKEN")) as client:
        client.start_worker(arguments.input_queue, partial(forward_message, arguments.output_queue))
        client.wait_for_shutdown()


if __name__ == "__main__":
    main()
