"""Makes the operations of the extension module awaitable on any asyncio event loop."""

import asyncio
import inspect
import itertools
import threading
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable, Sequence
from typing import Any, Generic, TypeVar

from fsspec import asyn

from cep import _native

_Value = TypeVar("_Value")
_WARNING_INTERVAL_S = 1


class _Dispatcher:
    """Resolves the futures of one event loop. It refers to the loop only through those futures."""

    def __init__(self) -> None:
        self.queue = _native.CompletionQueue()
        self.futures: dict[int, asyncio.Future[Any]] = {}
        self.has_timer = False

    def log_warnings(self) -> None:
        """Logs the client's warnings, and again at intervals while there are operations."""
        _native.log_warnings()
        self.has_timer = bool(self.futures)
        if self.has_timer:
            asyncio.get_running_loop().call_later(_WARNING_INTERVAL_S, self.log_warnings)

    def resolve_futures(self) -> None:
        for token, result in self.queue.take_finished():
            future = self.futures.get(token)
            if future is None or future.done():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)
        _native.log_warnings()


_dispatchers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = (
    weakref.WeakKeyDictionary()
)
_tokens = itertools.count()


async def run_operation(operation: "_native.Operation[_Value]") -> _Value:
    """Returns the value of `operation`. Cancelling the calling task cancels it."""
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop)
    if dispatcher is None:
        dispatcher = _dispatchers[loop] = _Dispatcher()
        loop.add_reader(dispatcher.queue.fileno(), dispatcher.resolve_futures)
    token = next(_tokens)
    future: asyncio.Future[_Value] = loop.create_future()
    dispatcher.futures[token] = future
    try:
        if not dispatcher.has_timer:
            dispatcher.log_warnings()
        dispatcher.queue.start(token, operation)
        return await future
    finally:
        dispatcher.queue.cancel(token)
        del dispatcher.futures[token]


async def gather_or_cancel(awaitables: Iterable[Awaitable[_Value]]) -> list[_Value]:
    """Like `asyncio.gather`, but the first failure cancels the others."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


def wait_for_operations(operations: Sequence["_native.Operation[_Value]"]) -> list[_Value]:
    """Runs `operations` concurrently. The first failure, or an interrupt, cancels the others."""
    if len(operations) < 2:
        return [operation.wait() for operation in operations]

    task = BackgroundTask(lambda: gather_or_cancel(map(run_operation, operations)))
    try:
        return task.wait_for_result()
    finally:
        task.cancel()


class BackgroundTask(Generic[_Value]):
    """Runs a coroutine on fsspec's event loop, for one other thread.

    A signal handler can raise within the lock of a `concurrent.futures.Future`. That may leave it
    held, which would block the event loop.
    """

    def __init__(self, create_coroutine: Callable[[], Coroutine[Any, Any, _Value]]) -> None:
        self._loop, self._running_lock = get_loop(), threading.Lock()
        self._task: asyncio.Task[_Value] | None = None
        self._running_lock.acquire()
        self._loop.call_soon_threadsafe(self._start_task, create_coroutine)

    def _start_task(self, create_coroutine: Callable[[], Coroutine[Any, Any, _Value]]) -> None:
        self._task = self._loop.create_task(create_coroutine())
        self._task.add_done_callback(self._handle_completion)

    def _handle_completion(self, task: "asyncio.Task[_Value]") -> None:
        # asyncio logs an exception that nobody has retrieved.
        if not task.cancelled():
            task.exception()
        self._running_lock.release()

    def has_failed(self) -> bool:
        task = self._task
        return task is not None and task.done() and task.exception() is not None

    def wait_for_result(self) -> _Value:
        if self._task is None or not self._task.done():
            self._running_lock.acquire()
        assert self._task is not None
        return self._task.result()

    def cancel(self) -> None:
        if self._task is None or not self._task.done():
            self._loop.call_soon_threadsafe(lambda: self._task and self._task.cancel())


def get_loop() -> asyncio.AbstractEventLoop:
    """Returns fsspec's event loop, or raises if its thread cannot start.

    fsspec keeps a loop whose thread has failed to start, and never tries again.
    """
    loop: asyncio.AbstractEventLoop = asyn.get_loop()
    if not loop.is_running():
        with asyn.get_lock():
            if asyn.iothread[0] is None:
                thread = threading.Thread(target=loop.run_forever, name="fsspecIO", daemon=True)
                thread.start()
                asyn.iothread[0] = thread
    return loop


def log_warnings_during(generator: Generator[Any, None, None]) -> None:
    """Logs the client's warnings in the background, until `generator` has ended or is deleted."""
    loop, reference = get_loop(), weakref.ref(generator)

    def log_warnings() -> None:
        _native.log_warnings()
        if (alive := reference()) and inspect.getgeneratorstate(alive) != inspect.GEN_CLOSED:
            loop.call_later(_WARNING_INTERVAL_S, log_warnings)

    loop.call_soon_threadsafe(log_warnings)
