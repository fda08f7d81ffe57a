"""Values that a forked process must not share with its parent."""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from socket import socket
from typing import Generic, TypeVar

T = TypeVar("T")

_active_sockets: set[socket] = set()
_fork_count = 0


def get_process_key() -> tuple[int, int]:
    """Returns a value that differs from that of every ancestor.

    A fork from C, as in uWSGI, runs no os.register_at_fork hook, so it changes only the process ID.
    The count of forks covers a child that gets the ID of an ancestor that has exited.
    """
    return os.getpid(), _fork_count


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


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
    _active_sockets.add(active_socket)
    try:
        yield
    finally:
        _active_sockets.discard(active_socket)


def _disconnect_active_sockets() -> None:
    """Replaces their descriptors. Closing a socket would keep the one that its response reads."""
    while _active_sockets:
        if (descriptor := _active_sockets.pop().fileno()) >= 0:
            read_descriptor, write_descriptor = os.pipe()
            os.dup2(read_descriptor, descriptor, inheritable=False)
            os.close(read_descriptor)
            os.close(write_descriptor)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_count_fork)
    os.register_at_fork(after_in_child=_disconnect_active_sockets)
