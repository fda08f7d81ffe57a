"""The effects that a handler stages."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from ._errors import TillerError
from ._messages import (
    Destination,
    JsonObject,
    Message,
    encode_message,
    encode_timer,
    to_milliseconds,
)
from ._tracing import TraceContext, add_trace_context

MAX_ERROR_LENGTH = 1024


def create_nack(reason: str, action: str = "retry") -> JsonObject:
    # Encoding replaces unpaired surrogates, which a broker would refuse.
    return {"action": action, "error": reason[:MAX_ERROR_LENGTH].encode(errors="replace").decode()}


@dataclass(slots=True)
class Effects:
    """What the handler of `message` has staged."""

    message: Message
    state: bytes | None
    state_changed: bool = False
    outputs: list[bytes] = field(default_factory=list)
    timers: dict[str, bytes | None] = field(default_factory=dict)
    """By name: the encoded timer, or None if it is cancelled."""
    nack: JsonObject | None = None
    finished: bool = False


class Transaction:
    """Collects a handler's effects, which are committed with the ack when the handler returns."""

    __slots__ = ("_effects", "_trace_context")

    def __init__(self, effects: Effects, trace_context: TraceContext | None) -> None:
        self._trace_context = trace_context
        self._effects = effects

    @property
    def state(self) -> bytes | None:
        """The key's state with this transaction's change, or None if it is unset."""
        return self._effects.state

    def set_state(self, state: bytes | str) -> None:
        """Replaces the key's state."""
        effects = self._get_open_effects()
        if effects.message.key is None:
            raise TillerError("INVALID_REQUEST", "a message without a key has no state")
        effects.state = state.encode() if isinstance(state, str) else bytes(memoryview(state))
        effects.state_changed = True

    def delete_state(self) -> None:
        """Deletes the key's state."""
        effects = self._get_open_effects()
        effects.state = None
        effects.state_changed = effects.message.key is not None

    def send(
        self,
        queue: Destination,
        key: str | None,
        body: bytes | str,
        *,
        headers: Mapping[str, str] | None = None,
        delay: float = 0,
        ttl: float = 0,
    ) -> None:
        """Adds an output, which is stored if and only if the commit succeeds."""
        if self._trace_context:
            input_headers = self._effects.message.headers
            headers = add_trace_context(headers, self._trace_context(), input_headers)
        self._get_open_effects().outputs.append(
            encode_message(queue, key, body, headers, delay, ttl)
        )

    def set_timer(self, name: str, delay: float, body: bytes | str = b"") -> None:
        """Sets or replaces a timer, which becomes a message of the key after `delay` seconds."""
        self._get_timers()[name] = encode_timer(name, delay, body)

    def cancel_timer(self, name: str) -> None:
        """Cancels a timer of the key, if it has one. It is not delivered even if already due."""
        self._get_timers()[name] = None

    def nack(self, delay: float) -> None:
        """Discards the effects, counts a failed attempt, and retries after `delay` seconds."""
        self._get_open_effects().nack = {"delay_ms": to_milliseconds(delay)}

    def defer(self, delay: float) -> None:
        """Does what `nack` does, without counting an attempt."""
        self._get_open_effects().nack = {"action": "defer", "delay_ms": to_milliseconds(delay)}

    def dead_letter(self, reason: str) -> None:
        """Discards the effects and moves the message to the dead-letter queue, or else parks it."""
        self._get_open_effects().nack = create_nack(reason, "dead_letter")

    def park(self, reason: str) -> None:
        """Discards the effects and stops the key until an operator retries or discards its head."""
        self._get_open_effects().nack = create_nack(reason, "park")

    def _get_timers(self) -> dict[str, bytes | None]:
        effects = self._get_open_effects()
        if effects.message.key is None:
            raise TillerError("INVALID_REQUEST", "a message without a key has no timers")
        return effects.timers

    def _get_open_effects(self) -> Effects:
        if self._effects.finished:
            raise RuntimeError("the transaction cannot change after its handler has returned")
        return self._effects


Handler = Callable[[Message, Transaction], None]
