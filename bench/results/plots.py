"""Draws the figures of the README and of docs/scale.md from the runs in bench/results."""

import json
import statistics
from pathlib import Path

import matplotlib.pyplot as plt

RESULTS, DOCS = Path(__file__).parent, Path(__file__).parents[2] / "docs"
# Each job and format of the input that is drawn beside Dask.
CASES = {
    ("p90", "blosc"): "90th percentile, Blosc",
    ("p90", "zstd"): "90th percentile, zstd",
    ("p90", "deflate"): "90th percentile, deflate",
    ("p90", "int16-deflate"): "90th percentile, int16",
    ("median", "zstd"): "median, zstd",
    ("rechunk", "zstd"): "rechunk, zstd",
}
OURS, THEIRS = "#1f6f8b", "#b8b8b8"


def load(name: str) -> dict:
    return json.loads((RESULTS / f"{name}.json").read_text())


def bars(axes, runs: dict[str, list[float]], shift: float, **style):
    """A bar for the median of each label's runs, and a dot for each run."""
    for place, own in enumerate(runs.values()):
        axes.barh(place + shift, statistics.median(own), **style)
        axes.plot(own, [place + shift] * len(own), "k.", markersize=4)
        style.pop("label", None)
    axes.set_yticks(range(len(runs)), list(runs))
    axes.yaxis.set_inverted(True)


def readme():
    figure, axes = plt.subplots(figsize=(7.5, 3.4), layout="constrained")
    record = load("codecs")
    sides = [(record["commit"], "Gridshift", -0.2, OURS), (None, "Dask, tuned", 0.2, THEIRS)]
    for commit, label, shift, color in sides:
        own = {(r["job"], r["format"]): r for r in record["runs"] if r.get("commit") == commit}
        walls_s = {name: own[case]["wall_s"] for case, name in CASES.items()}
        bars(axes, walls_s, shift, height=0.38, color=color, label=label)
    axes.set(title="12.6 GB, stored compressed, on 16 cores")
    axes.set(xlabel="seconds (less is better)", xlim=(0, 17))
    axes.legend(frameon=False, loc="upper right")
    figure.savefig(DOCS / "beside-dask.png", dpi=110)


def scale():
    figure, axes = plt.subplots(figsize=(7.5, 3.2), layout="constrained")
    for run in load("separate-machines")["255 one-core VMs, one year"]:
        if run["job"] == "full-size":
            times_s, read_gb, _ = zip(*run["progress"], strict=True)
            label = f"{run['build']}, {run['note']}: {run['wall_s']:.0f} s"
            axes.plot(times_s, [size / 1000 for size in read_gb], label=label)
    axes.axhline(8.87, color=THEIRS, linewidth=1, zorder=0)
    axes.set(title="One year of the full-size main job on 255 one-core VMs")
    axes.set(xlabel="seconds", ylabel="TB read, of 8.9")
    axes.legend(frameon=False, loc="lower right", fontsize="small")
    figure.savefig(DOCS / "scale.png", dpi=110)


if __name__ == "__main__":
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})
    readme()
    scale()
