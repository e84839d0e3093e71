"""Irregular index lists fail below the documented 1,000,000 patterns.

Trigger: lists of 170 irregular indexes on each of three axes, which need 614,125 patterns, in a file
whose selected leaves exceed the 32 MiB of a direct read.
Expected: `array[index]`, 20 MB.
Failure: `InvalidRequestError: the selection encodes to ... bytes, above the limit of 8388608`.
CONTROL=1 uses evenly spaced lists of the same length.
"""

import cep
import numpy as np
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

AXIS_LENGTH, RUN_COUNT = 340, 85


def find_violations():
    with start_cluster() as cluster:
        values = np.arange(AXIS_LENGTH**3, dtype="i4").reshape([AXIS_LENGTH] * 3)
        values.tofile(path := cluster.create_directory() / "a")
        url = f"{cluster.create_version(path)}/a"
        indexes = np.add.outer(np.arange(RUN_COUNT) * 4, [0, 2 if IS_CONTROL else 3]).ravel()
        index = np.ix_(indexes, indexes, indexes)
        try:
            assert np.array_equal(cep.read_array(url, 0, "i4", values.shape, index), values[index])
        except cep.InvalidRequestError as error:
            yield f"{RUN_COUNT**3} patterns: {error!r}"


run_reproduction(find_violations)
