from collections.abc import Callable, Sequence
from os import PathLike
from typing import Any, Generic, TypeAlias, TypeVar, final

_Value_co = TypeVar("_Value_co", covariant=True)
_Path: TypeAlias = str | PathLike[str]
_Pattern: TypeAlias = tuple[int, int, list[tuple[int, int]]]
_Read: TypeAlias = tuple[str, int, int, list[_Pattern] | None]
_Seal: TypeAlias = tuple[int, int, str]
_Entry: TypeAlias = tuple[str, int | None]
_Attribute: TypeAlias = tuple[bytes, list[int], list[bytes]]
_Text: TypeAlias = str | None
_PeerSettings: TypeAlias = tuple[_Text, _Text, bool | None, _Text, _Text, _Text, _Text]

VERSION: str

def set_agent_command(program: str, program_arguments: list[str]) -> None: ...
def run_command(arguments: list[str], program: str, program_arguments: list[str]) -> int: ...
def log_warnings() -> None: ...
def has_overlap(left: list[_Pattern], right: list[_Pattern]) -> bool: ...
def is_version_name(text: str) -> bool: ...
def scan_hdf5(
    read: Callable[[int, int], bytes | None],
    size: int,
    block_bytes: int,
    structural_names: Sequence[str],
) -> Hdf5Scan | None: ...

@final
class Hdf5Scan:
    def get_structure(self) -> bytes: ...
    def get_layout(self, path: str) -> bytes | None: ...
    def list_changes(self, old: Hdf5Scan) -> list[tuple[str, str, _Attribute, _Attribute]]: ...

@final
class Operation(Generic[_Value_co]):
    def wait(self) -> _Value_co: ...

@final
class CompletionQueue:
    def fileno(self) -> int: ...
    def start(self, token: int, operation: Operation[object]) -> None: ...
    def cancel(self, token: int) -> None: ...
    def take_finished(self) -> list[tuple[int, object]]: ...

@final
class Stream(Generic[_Value_co]):
    def read_block(self) -> Operation[_Value_co | None]: ...

@final
class Client:
    def __new__(
        cls, config_path: _Path, settings: _PeerSettings, wait_limits: tuple[str, str]
    ) -> Client: ...
    def get_authority(self) -> bytes: ...
    def publish(
        self,
        version: str,
        path: _Path,
        node_directory: _Path,
        file_name: str | None,
        offset: int | None,
        file_size: int | None,
        patterns: list[_Pattern] | None,
        part: str | None,
        follow_external_links: bool,
        appends: tuple[bool, str | None],
        parent: tuple[str, list[str]] | None,
        skip_unchanged: bool,
        remove_missing: bool,
    ) -> Operation[tuple[int, int, bool, int]]: ...
    def seal(
        self,
        version: str,
        expected_file_count: int | None,
        expected_byte_count: int | None,
        is_dry_run: bool,
    ) -> Operation[_Seal]: ...
    def list_versions(self) -> Operation[list[tuple[str, _Seal | None, int | None]]]: ...
    def resolve_version(self, version: str) -> Operation[str]: ...
    def list_directory(
        self, version: str, path: str, is_recursive: bool
    ) -> Operation[list[_Entry]]: ...
    def stat(self, version: str, path: str, may_use_cache: bool) -> Operation[_Entry]: ...
    def get_digest(self, version: str, path: str) -> Operation[str]: ...
    def get_content_key(self, version: str, path: str) -> Operation[str]: ...
    def try_read(self, version: str, read: _Read) -> Operation[bytes | None]: ...
    def read_with_optional(
        self, version: str, read: _Read, optional: _Read
    ) -> Operation[list[bytes]]: ...
    def monitor_availability(
        self, version: str, paths: list[str]
    ) -> Stream[tuple[str, str, bool]]: ...
    def read_many(self, version: str, reads: Sequence[_Read]) -> Operation[list[Any]]: ...
    def read_all(
        self, version: str, reads: Sequence[_Read], is_mutable: bool
    ) -> Operation[list[Any]]: ...
    def download(
        self,
        version: str,
        paths: list[str],
        patterns: list[_Pattern],
        output: _Path,
        overwrite_and_update: tuple[bool, bool],
    ) -> Operation[tuple[int, int, int, str]]: ...
    def download_patterns(
        self,
        version: str,
        patterns: list[tuple[str, list[_Pattern]]],
        output: _Path,
        overwrite: bool,
    ) -> Operation[tuple[int, int, int, str]]: ...
    def is_download_unfinished(
        self, version: str, patterns: list[tuple[str, list[_Pattern]]], output: _Path
    ) -> Operation[bool]: ...
    def stream(
        self,
        version: str,
        paths: list[str],
        patterns: list[_Pattern],
        window: str | None,
        skip_bytes: str,
    ) -> Stream[bytes]: ...
    def stream_results(
        self, version: str, reads: list[_Read], window_bytes: int
    ) -> Stream[tuple[list[int], list[bytes | Exception]]]: ...
    def get_statistics(self) -> list[int]: ...
