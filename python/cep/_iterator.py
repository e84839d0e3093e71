"""An iterator that cannot appear complete after a failure."""

from collections.abc import Generator, Iterator
from contextlib import AbstractContextManager
from typing import TypeVar

from cep.errors import CepError

_Block = TypeVar("_Block")


class BlockIterator(Iterator[_Block], AbstractContextManager["BlockIterator[_Block]"]):
    """Yields consecutive blocks. `close` or the end of a `with` statement stops their transfer.

    Unlike a generator, it raises `StopIteration` only after the last block. After an exception or
    `close`, every further call raises.
    """

    def __init__(self, blocks: Generator[_Block, None, None]) -> None:
        self._blocks: Generator[_Block, None, None] = blocks
        self._end_cause: str | None = None

    def __next__(self) -> _Block:
        if self._end_cause is not None:
            raise CepError(f"the iterator cannot continue after {self._end_cause}")
        try:
            return next(self._blocks)
        except StopIteration:
            raise
        except BaseException as error:
            self._end_cause = repr(error)
            raise

    def close(self) -> None:
        """Stops the transfer, and frees the blocks that have arrived in advance."""
        self._end_cause = self._end_cause or "close()"
        self._blocks.close()

    def __exit__(self, *exception: object) -> None:
        self.close()
