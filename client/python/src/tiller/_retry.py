"""Retries that keep the outcome true."""

import random
import time
from collections.abc import Callable, Container
from threading import Event
from typing import TypeVar

from ._errors import (
    RETRIABLE_CODES,
    InheritedRequestError,
    NotSentError,
    TillerError,
    get_refusal,
    mark_unconfirmed,
)
from ._transport import ATTEMPT_TIMEOUT_S

MIN_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0

T = TypeVar("T")


def retry_request(
    attempt: Callable[[float], T],
    deadline: float,
    cancelled: Event,
    *,
    has_effect: bool = True,
    has_started: bool = False,
    retriable_proxy_codes: Container[str] = (),
) -> T:
    """Repeats `attempt` until it has a final answer, `deadline` passes or `cancelled` is set.

    `attempt` receives its timeout, which ends at most ATTEMPT_TIMEOUT_S after the monotonic
    `deadline`. An attempt in progress is not interrupted: that would make its outcome unknown.
    If `has_started`, the first call of `attempt` returns the result of a request already sent.
    A refusal with one of `retriable_proxy_codes` is final only if it comes from a broker.
    """
    if cancelled.is_set() and not has_started:
        raise NotSentError("UNAVAILABLE", "the request was not sent because its sender is closed")
    timeout = ATTEMPT_TIMEOUT_S + min(0.0, deadline - time.monotonic())
    if timeout <= 0:
        raise NotSentError("UNAVAILABLE", "the request was not sent because its timeout elapsed")
    backoff = MIN_BACKOFF_S
    outcome_unknown = was_sent = False
    while True:
        try:
            return attempt(timeout)
        except TillerError as error:
            outcome_unknown |= error.code == "OUTCOME_UNKNOWN"
            was_sent |= not isinstance(error, NotSentError)
            refusal = get_refusal(error)
            is_retriable = refusal.code in RETRIABLE_CODES or (
                refusal is not error and refusal.code in retriable_proxy_codes
            )
            remaining = deadline - time.monotonic()
            if (
                not is_retriable
                or isinstance(error, InheritedRequestError)
                or remaining <= 0
                or cancelled.wait(min(remaining, random.uniform(backoff / 2, backoff)))
            ):
                raise _create_final_error(refusal, outcome_unknown, was_sent, has_effect) from None
            backoff = min(2 * backoff, MAX_BACKOFF_S)


def _create_final_error(
    error: TillerError, outcome_unknown: bool, was_sent: bool, has_effect: bool
) -> TillerError:
    if error.code == "OUTCOME_UNKNOWN":
        return error if has_effect else TillerError("UNAVAILABLE", error.detail)
    # A shard remembers how each lease ended, so LEASE_EXPIRED covers the unanswered attempts too.
    if not has_effect or error.code == "LEASE_EXPIRED":
        return error
    if outcome_unknown:
        return mark_unconfirmed(error, "an attempt got no response from a broker")
    # A load balancer repeats a request whose broker crashed, and returns only the second response.
    if was_sent and error.code == "UNAVAILABLE":
        return mark_unconfirmed(error, "no shard confirmed that the request had no effect")
    return error
