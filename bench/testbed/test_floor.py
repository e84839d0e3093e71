"""Checks the lower bounds, the floor against a recursive Merkle tree, and the family."""

from __future__ import annotations

import random
from collections import Counter

import pytest

import family
from bound import compute_bound, compute_floor
from class_bound import compute_class_bound
from generate import SCALES, Selection
from segments import HASH_BYTES, LEAF_SHIFT, HolderBytes, Segments
from workload import Holder, SharedHost, Worker, Workload, expand_selection, format_workload

DATASET_BYTES = 20_000


def list_offsets(selection: Selection) -> set[int]:
    return {offset for start, end in expand_selection(selection) for offset in range(start, end)}


def count_proof_bytes(segment: set[int], requested: set[int], shift: int) -> int:
    """Return the bytes that prove `requested` below a node of `2**shift` bytes over `segment`."""
    if not segment:
        return 0
    if not segment & requested:
        return HASH_BYTES
    if shift == LEAF_SHIFT:
        return len(segment)
    right = {offset for offset in segment if offset >> (shift - 1) & 1}
    return sum(count_proof_bytes(child, requested, shift - 1) for child in (segment - right, right))


@pytest.mark.parametrize("seed", range(30))
def test_verified_bytes_match_a_recursive_tree(seed: int) -> None:
    rng = random.Random(seed)
    first_cut, width = rng.randint(1, 5_000), rng.randint(50, 700)
    second_cut = first_cut + 10 * width
    segments = [
        [first_cut, width, 2 * width, 5],
        [first_cut + width, width, 2 * width, 5],
        [0, first_cut],
        [second_cut, DATASET_BYTES - second_cut],
    ]
    holders = [Holder(f"h{index}", 1, 1, [item]) for index, item in enumerate(segments)]
    selection = [
        [rng.randrange(8_000), rng.randint(1, 900), rng.randint(900, 2_000), rng.randint(1, 5)]
        for _ in range(rng.randint(1, 3))
    ]
    requested = list_offsets(selection)
    expected: HolderBytes = Counter()
    for index, item in enumerate(segments):
        if (offsets := list_offsets([item])) & requested:
            shift = DATASET_BYTES.bit_length()
            expected[frozenset({index})] = count_proof_bytes(offsets, requested, shift)
    dataset = Segments(Workload("test", seed, DATASET_BYTES, holders, [], []))
    assert dataset.count_verified_bytes(expand_selection(selection)) == expected
    assert dataset.count_payload_bytes(expand_selection(selection)).total() == len(requested)


def test_holders_send_shared_leaves_and_hashes_once() -> None:
    holders = [Holder("h0", 100, 100, [[0, 1024]])]
    workers = [Worker(f"w{i}", 1000, 1000, 0, [[200 * i, 100]]) for i in range(2)]
    workload = Workload("test", 0, 1024, holders, workers, [])
    assert compute_bound(workload).bound_s == 200 / 100
    floor = compute_floor(workload)
    assert floor.requested_bytes == (256 + 2 * HASH_BYTES) + (512 + HASH_BYTES)
    assert floor.bound_s == floor.first_copy_s == (512 + HASH_BYTES) / 100


def test_a_worker_relays_only_what_it_requests() -> None:
    holders = [Holder("h0", 1000, 1000, [[0, 12_288]])]
    workers = [Worker(f"w{i}", 250, 10_000, 0, [[0, 6144]]) for i in range(4)]
    workers.append(Worker("w4", 100_000, 10_000, 0, [[9216, 3072]]))
    workload = Workload("test", 0, 12_288, holders, workers, [])
    assert compute_bound(workload).upload_s < 1
    floor = compute_floor(workload)
    assert compute_class_bound(workload, floor) == pytest.approx(floor.requested_bytes / 2000)


@pytest.mark.parametrize("seed", range(12))
def test_family_is_reproducible_and_calibrated(seed: int) -> None:
    workload = family.build_workload("tiny", seed)
    assert format_workload(workload) == format_workload(family.build_workload("tiny", seed))
    floor_s = compute_floor(workload).bound_s
    assert compute_bound(workload).bound_s <= floor_s <= SCALES["tiny"].nominal_s * 1.01
    assert floor_s >= SCALES["tiny"].nominal_s / 2


def test_workers_of_a_host_share_its_link_and_their_bytes() -> None:
    holders = [Holder("h0", 10_000, 10_000, [[0, 4096]])]
    workers = [
        Worker("w0", 1, 1, 0, [[0, 1000]], host="c0"),
        Worker("w1", 1, 1, 0, [[500, 1000]], host="c0"),
        Worker("w2", 1, 1, 20, [[1000, 700]], host="c0"),
        Worker("w3", 1, 1, 0, [[0, 1000]], host="c1"),
    ]
    hosts = [SharedHost(f"c{i}", 100, 100) for i in range(2)]
    bound = compute_bound(Workload("test", 0, 4096, holders, workers, [], hosts=hosts))
    assert bound.requested_bytes == 1700 + 1000
    assert bound.download_s == 20 + 200 / 100
    workers.pop(2)
    assert compute_bound(Workload("test", 0, 4096, holders, workers, [], hosts=hosts)).bound_s == 15
