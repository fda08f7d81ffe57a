"""Retries that keep the outcome true."""

import random
import time
from collections.abc import Callable
from threading import Event
from typing import TypeVar

from ._errors import RETRIABLE_CODES, TillerError

MIN_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0

T = TypeVar("T")


def retry_request(
    attempt: Callable[[], T],
    timeout: float,
    cancelled: Event,
    *,
    has_effect: bool = True,
    has_started: bool = False,
) -> T:
    """Repeats `attempt` until it has a final answer, `timeout` elapses or `cancelled` is set.

    An attempt in progress is not interrupted, since that would make its outcome unknown.
    If `has_started`, the first call of `attempt` returns the result of a request already sent.
    """
    if cancelled.is_set() and not has_started:
        raise TillerError("UNAVAILABLE", "the request was not sent because its sender is closed")
    deadline = time.monotonic() + timeout
    backoff = MIN_BACKOFF_S
    outcome_unknown = False
    while True:
        try:
            return attempt()
        except TillerError as error:
            if (
                error.code not in RETRIABLE_CODES
                or time.monotonic() >= deadline
                or cancelled.wait(random.uniform(backoff / 2, backoff))
            ):
                raise _create_final_error(error, outcome_unknown, has_effect) from None
            outcome_unknown |= error.code == "OUTCOME_UNKNOWN"
            backoff = min(2 * backoff, MAX_BACKOFF_S)


def _create_final_error(error: TillerError, outcome_unknown: bool, has_effect: bool) -> TillerError:
    if error.code == "OUTCOME_UNKNOWN":
        return error if has_effect else TillerError("UNAVAILABLE", error.detail)
    # A shard remembers how each lease ended, so LEASE_EXPIRED covers the unanswered attempts too.
    if has_effect and outcome_unknown and error.code != "LEASE_EXPIRED":
        detail = f"an attempt got no response, and its retry was refused with {error}"
        return TillerError("OUTCOME_UNKNOWN", detail)
    return error
