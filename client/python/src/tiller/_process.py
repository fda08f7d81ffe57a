"""Values that a forked process must not share with its parent."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class ProcessLocal(Generic[T]):
    """One value per process. It takes no lock, since a fork can copy a lock that is held.

    It compares process IDs, because a fork from C, as in uWSGI, runs no os.register_at_fork hook.
    """

    def __init__(self, value: T, replace_value: Callable[[T], T]) -> None:
        self._values = {os.getpid(): value}
        self._replace_value = replace_value

    def get_value(self) -> T:
        """Returns this process's value. A child derives its own from the one that it inherited."""
        process_id = os.getpid()
        if process_id not in self._values:
            inherited = list(self._values.values())[-1]
            self._values.setdefault(process_id, self._replace_value(inherited))
        return self._values[process_id]
