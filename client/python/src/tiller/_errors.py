"""The exception of a failed operation, and the classes of its codes."""

from typing import Literal

ErrorCode = Literal[
    "CONFLICT",
    "FENCED_EPOCH",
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

RETRIABLE_CODES = {"OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE"}
QUEUE_REFUSAL_CODES = {"PERMISSION_DENIED", "QUEUE_NOT_FOUND"}
# One message can cause these refusals of a whole batch.
CONTENT_REFUSAL_CODES = QUEUE_REFUSAL_CODES | {"INVALID_REQUEST", "TOO_LARGE"}


class TillerError(Exception):
    """A failed operation. It had no effect unless `code` is "OUTCOME_UNKNOWN"."""

    def __init__(self, code: ErrorCode, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"
