"""A refusal comes under the user's own frames, and a crash under all."""

import pickle
import subprocess
import sys
import traceback

import pytest

import gridshift
from gridshift.api import selections

SOURCE = "synth://?years=2019&grid=2x3"


@pytest.fixture(scope="module")
def t2m():
    return gridshift.source(SOURCE).t2m


def functions_in(error):
    return [frame.name for frame in traceback.extract_tb(error.__traceback__)]


def test_a_terminal_shows_a_few_lines():
    code = f"import gridshift; gridshift.source({SOURCE!r}).t2m.sel(lat=[1234])"
    shown = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stderr
    assert "RequestRefused: cannot make this selection" in shown
    assert shown.count("File ") == 1


@pytest.mark.parametrize(
    "code",
    [
        "x.sel(lat=1234).sizes",
        "x.mean('nothing').compute()",
        "x.searchsorted",
        "x + 'text'",
        "x.attrs.update(a=[1]) or x.attrs['a'].append(2)",
        "x.coords.update({'lat': [1]})",
        "x.groupby('time.month').map(lambda group: 1)",
        "x.weighted(x.lat).mean('nothing').compute()",
        "x.polyfit('time', 1, nonsense=True)",
        "x.groupby('time.month', 1, 2, 3)",
        "x.mean('time', nonsense=1)",
        "x.quantile()",
        "gridshift.concat([x])",
        "gridshift.climate.txx(x, nonsense=1)",
        "gridshift.open('data.nc')",
    ],
)
def test_a_refusal_has_only_the_users_frames(t2m, code):
    with pytest.raises(gridshift.RequestRefused) as caught:
        eval(code, {"x": t2m, "gridshift": gridshift})
    frames = traceback.format_exception(caught.value)
    assert len([line for line in frames if "/gridshift/" in line]) <= 1
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


def test_the_frames_of_a_users_function_stay(t2m):
    def my_step(array):
        return array.isel(time=[10**9])

    with pytest.raises(gridshift.RequestRefused) as caught:
        t2m.pipe(my_step)
    assert functions_in(caught.value)[1:] == ["my_step"]
    assert len(traceback.extract_tb(caught.value.full_traceback)) > 2


def test_a_crash_keeps_its_traceback(t2m, monkeypatch):
    monkeypatch.setattr(selections, "index_selector", lambda: None)
    with pytest.raises(TypeError) as caught:
        t2m.isel(time=0)
    assert not isinstance(caught.value, gridshift.GridshiftError)
    assert "isel" in functions_in(caught.value)


def test_opening_other_data_points_to_source(tmp_path):
    for path in (tmp_path / "data.nc", tmp_path):
        with pytest.raises(gridshift.RequestRefused, match=r"gridshift\.source"):
            gridshift.open(path)
