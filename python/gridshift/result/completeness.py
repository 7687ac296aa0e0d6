"""Judges what `gridshift verify --quick` has found, before a result is opened."""

from __future__ import annotations

import textwrap
from collections.abc import Callable

from gridshift.boundary import warn
from gridshift.engine import Report
from gridshift.errors import IncompleteResult


def check_report(
    location: str, report: Report, partial: bool, is_edited: Callable[[], object] = bool
) -> None:
    """Raises unless the result is complete or may be `partial`.

    `is_edited` tells whether an unfinished update is an append or a region write.
    """
    for warning in report["warnings"]:
        warn(f"{location}: {warning}")
    if report["complete"] or partial:
        return
    if report.get("unfinished_update"):
        if is_edited():
            raise IncompleteResult(
                f"an append or a region write of {location} is unfinished\n"
                "  Unless it is still running, opening the store with gridshift.source finishes it."
            )
        is_whole = report["unfinished_update"] == "computing"
        raise IncompleteResult(
            f"an update of {location} is unfinished\n"
            "  Unless it is still running, run it again to finish it."
            + " Or pass partial=True to read the result from before it."
            * is_whole
        )
    missing = [one["label"] for one in report["sub_shuffles"] if not one["published"]]
    changed = [one["key"] for one in report["findings"] if one["flaw"] == "damaged"]
    if changed and not report["missing"]:
        raise IncompleteResult(
            f"{location} is not as its job wrote it: another program has changed "
            f"{textwrap.shorten(', '.join(changed), 200)}, or it is damaged\n"
            "  If that was meant, as an append by xarray is, open it with xarray.open_zarr. "
            "Otherwise `gridshift verify` says what to do."
        )
    missing = missing or [f"a sound {finding['key']}" for finding in report["findings"]]
    raise IncompleteResult(
        f"{location} lacks {textwrap.shorten(', '.join(missing), 200) or 'some metadata'}\n"
        "  Run the same request again to complete it, or pass partial=True to read what is there."
    )
