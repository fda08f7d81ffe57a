"""The two-phase shutdown of clients, producers and workers."""

import asyncio
import time
from abc import ABC, abstractmethod
from typing import Self


class Closeable(ABC):
    def close(self, timeout: float = 30.0) -> None:
        """Finishes the pending work, and fails what remains after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        self._start_closing()
        self._finish_closing(deadline)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await asyncio.to_thread(self.close)

    @abstractmethod
    def _start_closing(self) -> None:
        """Stops accepting work, without blocking."""

    @abstractmethod
    def _finish_closing(self, deadline: float) -> None:
        """Waits for the pending work until the monotonic `deadline`, and aborts the rest."""
