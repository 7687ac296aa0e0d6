"""Zeros in a GRIB file are passed over if they are padding, and not if they were a message."""

import numpy as np
import pytest

from support import gridshift
from support.data.grib import message
from support.data.oracle import open_zarr

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

FIELD = np.random.default_rng(0).normal(280, 9, (9, 14))
AXES = {
    "times": [{"dataDate": 20200101 + day} for day in range(5)],
    "months": [{"dataDate": 20200101 + 100 * month} for month in range(5)],
    "steps": [{"step": step} for step in (0, 6, 12, 18, 24)],
    "members": [{"productDefinitionTemplateNumber": 1, "number": number} for number in range(5)],
    "levels": [{"level": level} for level in (1000, 925, 850, 700, 500)],
}


def series(axis="times", lengths_differ=False) -> list[bytes]:
    bits = (9, 13, 11, 16, 20) if lengths_differ else [16] * 5
    return [message(FIELD, bits=own, **keys) for own, keys in zip(bits, AXES[axis], strict=True)]


def padded(stored: bytes, block: int) -> bytes:
    return stored + bytes(-len(stored) % block)


def zeroed(messages, *lost: int) -> bytes:
    return b"".join(bytes(len(own)) if at in lost else own for at, own in enumerate(messages))


def left_out(folder, *files: bytes) -> dict[str, str]:
    folder.mkdir()
    for number, stored in enumerate(files):
        (folder / f"{number}.grib").write_bytes(stored)
    return gridshift("describe", folder).get("left_out", {})


def test_a_message_that_was_overwritten_by_zeros_is_not_passed_over(tmp_path, cluster):
    (path := tmp_path / "in.grib").write_bytes(zeroed(messages := series()[:3], 1))
    error = cluster.run(path, tmp_path / "out", "--reduce=max", status=2)["error"]
    assert f"in.grib has zeros in place of a message at byte {len(messages[0])}" in error


@pytest.mark.parametrize("block", [1, 120, 512])
@pytest.mark.parametrize("lost", [[0], [1, 2], [4]], ids=str)
def test_zeros_that_messages_would_fill_exactly(tmp_path, block, lost):
    messages = [padded(own, block) for own in series()]
    assert "zeros" in left_out(tmp_path / "in", zeroed(messages, *lost))["t"]


@pytest.mark.parametrize("axis", AXES)
def test_zeros_at_a_hole_in_the_labels(tmp_path, axis):
    messages = series(axis, lengths_differ=True)
    assert "zeros" in left_out(tmp_path / "one", zeroed(messages, 2))["t"]
    assert "zeros" in left_out(tmp_path / "two", zeroed(messages[:3], 2), zeroed(messages[3:]))["t"]


def test_a_variable_that_has_lost_nothing_is_still_read(tmp_path, cluster):
    steps = [[message(FIELD, paramId=id, **keys) for id in (130, 156)] for keys in AXES["times"]]
    files = [zeroed(step, 1) if at == 2 else zeroed(step) for at, step in enumerate(steps)]
    assert set(left_out(tmp_path / "apart", *files)) == {"gh"}
    assert set(left_out(tmp_path / "in", b"".join(files))) == {"gh"}
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=t")
    assert open_zarr(tmp_path / "out").sizes["time"] == 5


@pytest.mark.parametrize("lengths_differ", [False, True])
def test_padding_is_passed_over_also_beside_a_gap_in_time(tmp_path, lengths_differ):
    first, second, _, *later = series(lengths_differ=lengths_differ)
    messages, halves = [first, second, *later], [first + second, b"".join(later)]
    sources = [[bytes(700).join(messages)], [bytes(777) + b"".join(messages) + bytes(5555)]]
    for block in (8, 120, 512, 3000, 4096, 32760):
        sources.append([b"".join(padded(own, block) for own in messages)])
        sources.append([padded(half, block) for half in halves])
        sources.append([b"".join(sources[-1])])
    for number, files in enumerate(sources):
        assert not left_out(tmp_path / str(number), *files), number


def test_zeros_as_long_as_a_message_are_padding_where_no_time_is_missing(tmp_path):
    first, *later = series()
    assert not left_out(tmp_path / "in", first + bytes(len(first)) + b"".join(later))


@pytest.mark.xfail(reason="a padded file that ends there is the same", raises=AssertionError)
def test_a_last_message_of_unknown_length_that_was_overwritten_by_zeros(tmp_path):
    assert left_out(tmp_path / "in", zeroed(series(lengths_differ=True), 4))
