"""Compares the spellings of units."""

import re

from cep._longitudes import EAST_UNITS, NORTH_UNITS

_FACTOR = re.compile(r"(/?)\s*([A-Za-z_]+)(?:(?:\^|\*\*)?(-?[0-9]+))?(?:\s*[.*]\s*|\s*)")


def normalize_units(units: str) -> str:
    """Returns one text for spellings of a product, such as `m/s`, `m s-1` and `m s**-1`."""
    units = units.strip()
    for name, pattern in (("degrees_east", EAST_UNITS), ("degrees_north", NORTH_UNITS)):
        if pattern.fullmatch(units):
            return name
    factors = _FACTOR.findall(units)
    operators = [operator for operator, _, _ in factors]
    # `kg/m s` may divide by both factors or by one.
    if _FACTOR.sub("", units) or operators != sorted(operators):
        return units
    powers = (
        f"{symbol}^{int(power or 1) * (-1 if operator else 1)}"
        for operator, symbol, power in factors
    )
    return " ".join(sorted(powers))
