"""Shows the absent chunks of an incomplete array whose fill value would pass for data."""

from __future__ import annotations

from typing import Any

import numpy as np

from gridshift.errors import IncompleteResult
from gridshift.result.concat import Key, Readable


class WithGaps:
    """`stored`, in a type that has room for a gap wherever `present` is False.

    A gap is NaN, so integers become floats. In dates and durations it is the least int64, or NaT.
    """

    def __init__(self, stored: Readable, present: Readable, attrs: dict[str, Any]) -> None:
        self._stored, self._present, self.shape = stored, present, stored.shape
        self._meant = stored.dtype
        if stored.dtype.kind in "iu" and "_Unsigned" in attrs:
            is_unsigned = str(attrs["_Unsigned"]).lower() == "true"
            self._meant = np.dtype(f"{'u' if is_unsigned else 'i'}{stored.dtype.itemsize}")
        self._gap: np.generic = np.float64("nan")
        if " since " in str(attrs.get("units")) or "timedelta64" in str(attrs.get("dtype")):
            kind = np.float64 if self._meant.kind == "f" else np.int64
            self._gap = kind(np.iinfo("i8").min)
        self.dtype = self._gap.dtype

    def __getitem__(self, key: Key) -> np.ndarray:
        present = np.asarray(self._present[key])
        values = np.asarray(self._stored[key]).astype(self._meant)
        shown = values.astype(self.dtype)
        if self._meant.kind in "iu" and self.dtype.kind == "f":
            is_large = present & (np.abs(shown) >= 2**53)
            # Unlike NumPy, Python compares an integer with a float exactly.
            if values[is_large].tolist() != shown[is_large].tolist():
                raise IncompleteResult(
                    "an unfinished array is shown in float64, which would round its integers\n"
                    "  Finish the result, and open it again."
                )
        return np.where(present, shown, self._gap)


def attrs_with_gaps(attrs: dict[str, Any]) -> dict[str, Any]:
    """`attrs` without those that `WithGaps` has applied, or that would turn a gap into True."""
    return {
        key: value
        for key, value in attrs.items()
        if key != "_Unsigned" and (key != "dtype" or value != "bool")
    }
