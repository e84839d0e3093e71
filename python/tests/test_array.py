"""`cep.read_array`, compared with numpy."""

import hashlib
import random

import numpy as np
import pytest
from local_cluster import LocalCluster
from sample_data import get_real_file

import cep
from cep import _strided

OFFSET, DTYPE, SHAPE = 1001, ">u4", (5, 30, 41, 100)


def build_expected(content: bytes, order: str = "C") -> np.ndarray:
    return np.frombuffer(content, DTYPE, np.prod(SHAPE), OFFSET).reshape(SHAPE, order=order)


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize(
    "index",
    [
        ...,
        -1,
        np.s_[1, 2, 3, 4],
        np.s_[1:3, ::-1, 40:3:-7, 10:20],
        np.s_[..., None, ::3],
        np.s_[2:2],
        np.s_[:, 5, :, [98, 99, 0, 1, 0]],
        np.s_[[4, 0], ..., [[7], [-7]]],
        np.s_[[True, False, False, True, True], -99:99],
        np.s_[:, []],
        np.s_[0:2, np.eye(30, 41, dtype=bool)],
        np.s_[1, ..., np.eye(41, 100, 7, dtype=bool)],
        np.s_[np.zeros((5, 30), bool), 3],
        np.s_[2, True, 1:3],
    ],
    ids=repr,
)
def test_equals_numpy(url: str, content: bytes, index: object, order: str) -> None:
    result = cep.read_array(url, OFFSET, DTYPE, SHAPE, index, order=order)
    np.testing.assert_array_equal(result, build_expected(content, order)[index], strict=True)


def test_random_slices_equal_numpy(url: str, content: bytes) -> None:
    generator, expected = random.Random(5), build_expected(content)

    def draw_item(length: int) -> object:
        bounds = [
            generator.choice([None, generator.randint(-length - 2, length + 2)]) for _ in "ab"
        ]
        step = generator.choice([None, 1, 2, 7, -1, -3])
        return generator.choice([slice(*bounds, step), generator.randrange(-length, length)])

    for _ in range(200):
        index = tuple(map(draw_item, SHAPE))
        result = cep.read_array(url, OFFSET, DTYPE, SHAPE, index)
        np.testing.assert_array_equal(result, expected[index], strict=True, err_msg=repr(index))


@pytest.mark.parametrize("order", ["C", "F"])
def test_patterns_that_exceed_one_request_are_divided(
    url: str, content: bytes, order: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_strided, "MAX_REQUEST_PATTERN_COUNT", 3)
    axes = list(map(np.array, [[0, 1, 4], [2, 3, 7, 8, 20], [0, 5, 6], [1, 2, 50, 51, 99]]))
    batches = _strided.StoredArray.from_shape(
        0, np.dtype(DTYPE), SHAPE, order
    ).build_pattern_batches(axes)
    assert max(map(len, batches)) <= 3
    result = cep.read_array(url, OFFSET, DTYPE, SHAPE, np.ix_(*axes), order=order)
    np.testing.assert_array_equal(result, build_expected(content, order)[np.ix_(*axes)])


def test_result_is_writable(url: str) -> None:
    assert cep.read_array(url, 0, "u1", 10).flags.writeable


@pytest.mark.parametrize("index", [5, np.s_[0, 0, 0, 0, 0], [0, -6], 1.5, [True], np.s_[..., ...]])
def test_rejects_invalid_indexes(url: str, index: object) -> None:
    with pytest.raises(IndexError):
        cep.read_array(url, OFFSET, DTYPE, SHAPE, index)


@pytest.mark.parametrize(
    ("offset", "dtype", "shape"),
    [(2, "u1", 3_000_000), (-1, "u1", 1), (0, object, 1), (0, "u1", (2, -1))],
)
def test_rejects_invalid_arrays(url: str, offset: int, dtype: object, shape: object) -> None:
    with pytest.raises(cep.InvalidRequestError):
        cep.read_array(url, offset, dtype, shape, 0)


def test_reads_a_basin_of_a_real_snapshot(cluster: LocalCluster) -> None:
    path = get_real_file("pickup.0000036000")
    url = f"cep://{cluster.publish_path(path)}/{path.name}"
    basin = cep.read_array(url, 0, ">f8", (138, 40, 90), np.s_[30:33, 12:28, 70:90])
    expected_digest = "9025a94ebf50a027c8eeabc83a68e96d575056d9de44eae4e412b741f2faebe2"
    assert hashlib.sha256(basin.tobytes()).hexdigest() == expected_digest
