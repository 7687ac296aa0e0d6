"""Percentiles by day of the year, and the 27 climate extremes indices of the ETCCDI.

    tasmax = gridshift.source("era.zarr").t2m.resample(time="D").max()
    gridshift.climate.tx90p(tasmax, base=slice("1961", "1990"), bootstrap=True).compute()

Each function only combines lazy arrays, so its source shows how to write another index.
"""

from gridshift.climate.indices import (
    cdd,
    csdi,
    cwd,
    dtr,
    fd,
    gsl,
    id,
    prcptot,
    r10mm,
    r20mm,
    r95ptot,
    r99ptot,
    rnnmm,
    rx1day,
    rx5day,
    sdii,
    su,
    tn10p,
    tn90p,
    tnn,
    tnx,
    tr,
    tx10p,
    tx90p,
    txn,
    txx,
    wsdi,
)
from gridshift.climate.percentiles import percentile_doy

__all__ = [
    "cdd",
    "csdi",
    "cwd",
    "dtr",
    "fd",
    "gsl",
    "id",
    "percentile_doy",
    "prcptot",
    "r10mm",
    "r20mm",
    "r95ptot",
    "r99ptot",
    "rnnmm",
    "rx1day",
    "rx5day",
    "sdii",
    "su",
    "tn10p",
    "tn90p",
    "tnn",
    "tnx",
    "tr",
    "tx10p",
    "tx90p",
    "txn",
    "txx",
    "wsdi",
]
