"""Producers and workers for Tiller, the exactly-once work queue."""

from ._client import Client
from ._errors import ErrorCode, TillerError
from ._idempotent import IdempotentReceipt
from ._messages import Message, Topic
from ._producer import NamedProducer, Producer
from ._transaction import Handler, Transaction
from ._worker import Worker

__all__ = [
    "Client",
    "ErrorCode",
    "Handler",
    "IdempotentReceipt",
    "Message",
    "NamedProducer",
    "Producer",
    "TillerError",
    "Topic",
    "Transaction",
    "Worker",
]
