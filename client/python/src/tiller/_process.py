"""Values that a forked process must not share with its parent."""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from socket import socket
from typing import Generic, TypeVar

T = TypeVar("T")

# The key of the process that uses each socket.
_active_sockets: dict[socket, tuple[int, int]] = {}
_process_key = _parent_key = (os.getpid(), 0)


def get_process_key() -> tuple[int, int]:
    """Returns a value that differs from that of every ancestor.

    The process ID decides when it changes: a fork from C, as in uWSGI, runs no os.register_at_fork
    hook, and an application's hook may run before those of this module.
    The count of forks covers a child that gets the ID of an ancestor that has exited.
    """
    global _process_key
    process_id, fork_count = _process_key
    if process_id != os.getpid():
        _process_key = (os.getpid(), fork_count + 1)
    return _process_key


def _record_parent_key() -> None:
    global _parent_key
    _parent_key = get_process_key()


def _replace_parent_key() -> None:
    """A child in a new PID namespace can have the ID of its parent."""
    global _process_key
    if get_process_key() == _parent_key:
        _process_key = (os.getpid(), _parent_key[1] + 1)


class ProcessLocal(Generic[T]):
    """One value per process. It takes no lock, since a fork can copy a lock that is held."""

    def __init__(self, value: T, replace_value: Callable[[T], T]) -> None:
        self._values = {get_process_key(): value}
        self._replace_value = replace_value

    def get_value(self) -> T:
        """Returns this process's value. A child derives its own from the one that it inherited."""
        process_key = get_process_key()
        if process_key not in self._values:
            inherited = list(self._values.values())[-1]
            self._values.setdefault(process_key, self._replace_value(inherited))
        return self._values[process_key]


@contextmanager
def disconnect_at_fork(active_socket: socket) -> Iterator[None]:
    """Makes all I/O on `active_socket` fail in a child that is forked during the block."""
    _active_sockets[active_socket] = get_process_key()
    try:
        yield
    finally:
        _active_sockets.pop(active_socket, None)


def _disconnect_active_sockets() -> None:
    """Replaces their descriptors. Closing a socket would keep the one that its response reads."""
    for active_socket, process_key in _active_sockets.copy().items():
        if process_key == get_process_key():
            continue  # An earlier hook has started a request of this process.
        _active_sockets.pop(active_socket, None)
        if (descriptor := active_socket.fileno()) >= 0:
            read_descriptor, write_descriptor = os.pipe()
            os.dup2(read_descriptor, descriptor, inheritable=False)
            os.close(read_descriptor)
            os.close(write_descriptor)


if sys.platform != "win32":
    os.register_at_fork(before=_record_parent_key, after_in_child=_replace_parent_key)
    os.register_at_fork(after_in_child=_disconnect_active_sockets)
