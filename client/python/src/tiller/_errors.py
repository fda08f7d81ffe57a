"""The exception of a failed operation, and the classes of its codes."""

from typing import Literal, get_args

ErrorCode = Literal[
    "CONFLICT",
    "FENCED_EPOCH",
    "IDEMPOTENCY_KEY_EXPIRED",
    "INVALID_REQUEST",
    "LEASE_EXPIRED",
    "NOT_FOUND",
    "OUTCOME_UNKNOWN",
    "OVERLOADED",
    "PERMISSION_DENIED",
    "QUEUE_NOT_FOUND",
    "QUOTA_EXCEEDED",
    "SEQUENCE_GAP",
    "SESSION_EXPIRED",
    "TOO_LARGE",
    "UNAUTHENTICATED",
    "UNAVAILABLE",
    "UNSUPPORTED_VERSION",
]

ERROR_CODES = get_args(ErrorCode)
RETRIABLE_CODES = {"OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE"}
QUEUE_REFUSAL_CODES = {"PERMISSION_DENIED", "QUEUE_NOT_FOUND", "QUOTA_EXCEEDED"}
# One message can cause these refusals of a whole batch.
CONTENT_REFUSAL_CODES = QUEUE_REFUSAL_CODES | {
    "INVALID_REQUEST",
    "TOO_LARGE",
    "UNSUPPORTED_VERSION",
}


class TillerError(Exception):
    """A failed operation. It had no effect unless `code` is "OUTCOME_UNKNOWN"."""

    def __init__(self, code: ErrorCode, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class NotSentError(TillerError):
    """The request did not reach the cluster, so no copy of it can take effect."""


class InheritedRequestError(TillerError):
    """A forked child abandons a request of its parent. No retry in the child can succeed."""

    def __init__(self) -> None:
        super().__init__("OUTCOME_UNKNOWN", "the request belongs to the parent process")


class StaleTicketError(TillerError):
    """The refusal of a write that must be repeated with `ticket`."""

    def __init__(self, detail: str, ticket: str) -> None:
        super().__init__("CONFLICT", detail)
        self.ticket = ticket


class IdleSessionError(TillerError):
    """The anonymous session is gone, and stored nothing in the last `min_idle_s` seconds."""

    def __init__(self, detail: str, min_idle_s: float) -> None:
        super().__init__("SESSION_EXPIRED", detail)
        self.min_idle_s = min_idle_s


class UnconfirmedRefusalError(TillerError):
    """An unknown outcome whose last response was `refusal`."""

    refusal: TillerError


def mark_unconfirmed(refusal: TillerError, reason: str) -> TillerError:
    error = UnconfirmedRefusalError("OUTCOME_UNKNOWN", f"{reason}; the last error was {refusal}")
    error.refusal = refusal
    return error


def get_refusal(error: TillerError) -> TillerError:
    """Returns the last response's own error, which says whether a retry or a split can succeed."""
    return error.refusal if isinstance(error, UnconfirmedRefusalError) else error


def format_error(error: BaseException) -> str:
    """Returns `repr(error)`, which runs the application's code and so can raise."""
    try:
        return repr(error)
    except BaseException:
        return f"{type(error).__name__}(<repr failed>)"
