"""`read_array` rejects a boolean mask with several dimensions, which is a numpy index.

Trigger: `numpy.s_[0:2, is_ocean]`, with a land-sea mask of the shape (latitude, longitude).
Expected: `array[index]`.
Failure: `IndexError`.
CONTROL=1 passes `numpy.nonzero(is_ocean)` in place of the mask.
"""

import cep
import numpy as np
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        values = np.arange(60.0).reshape(3, 4, 5)
        values.tofile(path := cluster.create_directory() / "a")
        url, is_ocean = f"{cluster.create_version(path)}/a", values[0] % 3 > 0
        index = (slice(0, 2), *(np.nonzero(is_ocean) if IS_CONTROL else [is_ocean]))
        try:
            assert np.array_equal(cep.read_array(url, 0, "f8", values.shape, index), values[index])
        except IndexError as error:
            yield f"IndexError: ...{str(error)[-55:]}"


run_reproduction(find_violations)
