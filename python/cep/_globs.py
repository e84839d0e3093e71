"""Matches paths as Python's `glob` does, and orders them by the numbers in their names."""

import fnmatch
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import pairwise, takewhile
from typing import Any

from cep.errors import InvalidRequestError

_INTEGER = re.compile(r"[0-9]+")
_REAL_NUMBER = re.compile(r"[-+]?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?")
_SUFFIX = re.compile(r"[0-9]+([A-Za-z]*)")
_DECIMAL_POINT = re.compile(r"[0-9][.,p]")
_BRACKETS = re.compile(r"\[(?:![^/]|[^!/])[^]/]*\]")
_SHELL_BRACKETS = re.compile(r"\[(\^.+|.*\[([:=.]).+\2)\]")
_MONTHS = (
    "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|"
    "oct(ober)?|nov(ember)?|dec(ember)?"
)
_SEASONS = "djf|mam|jja|son|spring|summer|autumn|fall|winter"
_WEEKDAYS = "mon(day)?|tue(sday)?|wed(nesday)?|thu(rsday)?|fri(day)?|sat(urday)?|sun(day)?"
_CALENDAR_WORD = re.compile(f"(?i:{_MONTHS}|{_SEASONS}|{_WEEKDAYS})(?![a-z])")


def check_brackets(pattern: str) -> None:
    """Refuses brackets with which a shell and `cep get` select other names than Python's `glob`."""
    for brackets in _BRACKETS.findall(pattern):
        if _SHELL_BRACKETS.fullmatch(brackets):
            raise InvalidRequestError(
                f"the glob {pattern} has {brackets}, which a shell and Python read differently; "
                "negate with [!a], list characters as in [0-9], or use glob.escape for a name"
            )


def normalize_pattern(pattern: str) -> str:
    """Rewrites what fsspec would refuse or miss: `a**b` means `a*b`, and `.` is no component."""
    parts = [part for part in pattern.split("/") if part not in ("", ".")]
    if ".." in parts:
        raise InvalidRequestError(f"the glob {pattern} has '..'; pass a pattern without it")
    return "/".join(part if part == "**" else re.sub(r"\*+", "*", part) for part in parts)


def match_path(pattern: str, path: str) -> bool:
    """Returns whether the normalized `pattern` matches `path`. Wildcards skip hidden names."""
    return _match_parts(pattern.split("/"), path.split("/"))


def _match_parts(patterns: Sequence[str], names: Sequence[str]) -> bool:
    if not patterns or not names:
        return not names and all(pattern == "**" for pattern in patterns)
    is_visible = not names[0].startswith(".") or patterns[0].startswith(".")
    if patterns[0] == "**":
        return _match_parts(patterns[1:], names) or is_visible and _match_parts(patterns, names[1:])
    is_match = is_visible and fnmatch.fnmatchcase(names[0], patterns[0])
    return is_match and _match_parts(patterns[1:], names[1:])


def sort_paths(paths: Iterable[str]) -> list[str]:
    """Sorts `paths` as texts, except that a run of digits is an integer: 2 precedes 10."""
    return sorted(paths, key=lambda path: (_build_key(path, _INTEGER, _parse_integer), path))


def check_order(paths: Sequence[str]) -> None:
    """Refuses the result of `sort_paths` if another reading of the names gives another order."""
    for left, right in pairwise(paths):
        _check_calendar_words(left, right)
    # Numbers replace the text order only if they are comparable, unlike those of `6h` and `1d`.
    for left, right in pairwise(paths) if list(paths) != sorted(paths) else ():
        field = _count_equal_fields(left, right)
        suffixes = [_SUFFIX.findall(path)[field : field + 1] for path in (left, right)]
        if all(suffixes) and suffixes[0] != suffixes[1]:
            raise _build_order_error(left, right, "quantities in different units")
    for reading, keys in _iter_readings(paths):
        # A reading is not meant for a field in which it makes two names equal, as 0.1 and 0.10.
        first_paths: dict[Any, str] = {}
        excluded_fields = {
            _count_equal_fields(first, path)
            for key, path in zip(keys, paths, strict=True)
            if (first := first_paths.setdefault(key, path)) != path
        }
        for (left, left_key), (right, right_key) in pairwise(zip(paths, keys, strict=True)):
            if left_key > right_key and _count_equal_fields(left, right) not in excluded_fields:
                raise _build_order_error(left, right, reading)


def _check_calendar_words(left: str, right: str) -> None:
    """Refuses two paths with different months, seasons or weekdays that follow no distinct date."""
    pairs = zip(_CALENDAR_WORD.finditer(left), _CALENDAR_WORD.finditer(right), strict=False)
    for first, second in pairs:
        if first[0].lower() != second[0].lower():
            numbers = [_INTEGER.findall(item.string, 0, item.start()) for item in (first, second)]
            if numbers[0] != numbers[1] and any(len(number) >= 4 for number in numbers[0]):
                return
            raise InvalidRequestError(
                f"the order along concat_dim is ambiguous: {left} precedes {right}, but "
                f"{first[0]!r} and {second[0]!r} may be parts of dates; pass url as a list in the "
                "intended order"
            )


def _build_order_error(left: str, right: str, reading: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"the order along concat_dim is ambiguous: {left} precedes {right} if their numbers are "
        f"integers, but they may be {reading}; pass url as a list in the intended order"
    )


def _count_equal_fields(left: str, right: str) -> int:
    """Returns the number of runs of digits that precede the first one in which two paths differ."""
    pairs = zip(_INTEGER.findall(left), _INTEGER.findall(right), strict=False)
    return sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], pairs))


def _iter_readings(paths: Sequence[str]) -> Iterator[tuple[str, list[Any]]]:
    """Yields each other meaning that the numbers in `paths` may have, and its sort keys."""
    unsigned_prefixes = {
        path[: match.start()].removesuffix("+")
        for path in paths
        for match in _INTEGER.finditer(path)
    }

    def parse_real_number(match: re.Match[str]) -> tuple[str, float]:
        text, prefix = match[0], match.string[: match.start()]
        # The hyphen in `member-2` is a separator, unless another name has no sign there.
        if text[0] in "+-" and prefix[-1:].isalnum() and prefix not in unsigned_prefixes:
            return text[0], float(text[1:])
        return "", float(text)

    yield "decimal fractions", [_build_key(path, _INTEGER, _parse_fraction) for path in paths]
    yield "real numbers", [_build_key(path, _REAL_NUMBER, parse_real_number) for path in paths]
    if len(set(map(len, paths))) == 1:
        yield "fields of a fixed width, such as hexadecimal ones", list(paths)


def _parse_integer(match: re.Match[str]) -> tuple[str, int]:
    return "", int(match[0])


def _parse_fraction(match: re.Match[str]) -> tuple[str, float]:
    """Takes digits after a decimal point, as in `0.25` or `0p25`, or from a zero as a fraction."""
    follows_point = _DECIMAL_POINT.match(match.string, max(match.start() - 2, 0), match.start())
    is_fraction = follows_point or match[0].startswith("0")
    return "", float(f"0.{match[0]}") if is_fraction else int(match[0])


def _build_key(
    path: str,
    number_pattern: re.Pattern[str],
    parse_number: Callable[[re.Match[str]], tuple[str, float]],
) -> tuple[str | float, ...]:
    """Alternates texts and numbers. `parse_number` also returns what belongs to the text before."""
    key: list[str | float] = []
    position = 0
    for match in number_pattern.finditer(path):
        separator, number = parse_number(match)
        # The digit keeps the text order against names without a number here: `a.nc` before `a1.nc`.
        key += f"{path[position : match.start()]}{separator}0", number
        position = match.end()
    return (*key, path[position:])
