"""One scan feeds several branches: they still filter, and give the same bytes as apart."""

import numpy as np
import pytest

from support.data.archives import synthetic
from support.data.oracle import open_zarr

YEARLY = ("--var=t2m", "--chunks=time=year,lat=50,lon=50", "--by=year")


@pytest.mark.alone
@pytest.mark.parametrize(
    "apart",
    [
        {"t2m_quantile": ["quantile:0.9"], "t2m_mean": ["mean"]},
        {"t2m": ["quantile:0.1", "quantile:0.5", "quantile:0.9"]},
    ],
    ids=["p90 and mean", "p10, p50 and p90"],
)
def test_branches_filter_and_give_the_same_bytes_as_apart(tmp_path, new_cluster, apart):
    source, cluster = synthetic("2019..2019", "100x200"), new_cluster(0)
    for machine in (2, 3, 4):
        cluster.add(1, "--threads=1", "--memory=512MiB", f"--listen=127.0.0.{machine}:0")

    def run(name, *reductions):
        flags = (f"--reduce={reduction}" for reduction in reductions)
        outcome = cluster.run(source, tmp_path / name, *YEARLY, *flags)
        assert outcome["bytes_read"] == 4 * outcome["elements"]
        return outcome["bytes_sent"], open_zarr(tmp_path / name)

    merged = (",".join(each).replace(",quantile:", ",") for each in apart.values())
    sent, together = run("together", *merged)

    sent_apart = 0
    for name, each in apart.items():
        alone = [run(reduction.replace(":", "-"), reduction) for reduction in each]
        sent_apart += sum(bytes_sent for bytes_sent, _ in alone)
        expected = np.stack([result["t2m"].values for _, result in alone])
        assert together[name].values.tobytes() == expected.tobytes()
        assert np.array_equal(together["t2m_count"], alone[0][1]["t2m_count"])
    assert sent <= 1.1 * sent_apart
