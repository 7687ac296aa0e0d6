"""Computes the indices with xclim, in the environment that has it: `with_xclim.py SOURCE DEST`."""

import sys
import warnings

import xarray as xr
from xclim import compute
from xclim.core.calendar import percentile_doy
from xclim.core.missing import missing_any

BASE = slice("2001", "2005")


def indices(ds: xr.Dataset) -> dict[str, tuple[xr.DataArray, xr.DataArray]]:
    """Each index, and the input whose missing days mask it."""
    tx, tn, tas, pr = ds.tasmax, ds.tasmin, ds.tas, ds.pr
    wet = pr.sel(time=BASE).where(pr >= 1 / 86400)

    def doy(daily, per):
        return percentile_doy(daily.sel(time=BASE), per=per).sel(percentiles=per)

    def total_above(per):
        limit = wet.quantile(per / 100, "time", method="median_unbiased").assign_attrs(pr.attrs)
        share = compute.fraction_over_precip_thresh(pr, limit, condition=">")
        return (share * compute.prcptot(pr, thresh="1 mm/d")).fillna(0)

    of_tx = {
        "su": compute.tx_days_above(tx),
        "id": compute.ice_days(tx),
        "txx": tx.resample(time="YS").max(),
        "txn": tx.resample(time="YS").min(),
        "wsdi": compute.warm_spell_duration_index(tx, doy(tx, 90)),
    }
    of_tn = {
        "fd": compute.frost_days(tn),
        "tr": compute.tn_days_above(tn),
        "tnx": tn.resample(time="YS").max(),
        "tnn": tn.resample(time="YS").min(),
        "csdi": compute.cold_spell_duration_index(tn, doy(tn, 10)),
    }
    for of, name, daily in [(of_tx, "tx", tx), (of_tn, "tn", tn)]:
        for per in (10, 90):
            index, limits = getattr(compute, f"{name}{per}p"), doy(daily, per)
            of[f"{name}{per}p"] = index(daily, limits)
            of[f"{name}{per}p_bootstrap"] = index(daily, limits, bootstrap=True)
    of_pr = {
        "rx1day": compute.max_n_day_precipitation_amount(pr, window=1),
        "rx5day": compute.max_n_day_precipitation_amount(pr, window=5),
        "sdii": compute.daily_pr_intensity(pr),
        **{f"r{mm}mm": compute.wetdays(pr, thresh=f"{mm} mm/day") for mm in (3, 10, 20)},
        "cdd": compute.maximum_consecutive_dry_days(pr),
        "cwd": compute.maximum_consecutive_wet_days(pr),
        "r95ptot": total_above(95),
        "r99ptot": total_above(99),
        "prcptot": compute.prcptot(pr, thresh="1 mm/d"),
    }
    others = {
        "gsl": (compute.growing_season_length(tas), tas),
        "dtr": (compute.daily_temperature_range(tn, tx), tx - tn),
    }
    by_input = [(of_tx, tx), (of_tn, tn), (of_pr, pr)]
    return others | {name: (it, daily) for of, daily in by_input for name, it in of.items()}


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    source = xr.open_zarr(sys.argv[1], chunks=None).load()
    results = {
        name: index.where(~missing_any(daily, "YS", "D"))
        for name, (index, daily) in indices(source).items()
    }
    results["p90"] = percentile_doy(source.tasmax.sel(time=BASE), per=90).sel(percentiles=90)
    bare = {
        name: it.reset_coords(drop=True).drop_attrs().astype("f8") for name, it in results.items()
    }
    xr.Dataset(bare).drop_encoding().to_zarr(sys.argv[2])
