"""Stops the native runtime at exit, after every exit handler that may use a client."""

import atexit

from quorate import _native


class _RuntimeGuard:
    """Handlers run in the reverse order of registration, and `atexit` releases them after the last.

    A handler that was registered before the import thus still runs before `__del__`.
    """

    _is_exiting = False

    def record_exit(self) -> None:
        self._is_exiting = True

    def __del__(self) -> None:
        # A worker of `multiprocessing` discards the handlers that it inherits, and keeps running.
        if self._is_exiting:
            _native.stop_runtime()


def register_shutdown() -> None:
    """Makes the interpreter's exit stop the runtime."""
    atexit.register(_RuntimeGuard().record_exit)
