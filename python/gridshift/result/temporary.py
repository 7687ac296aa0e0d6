"""The Zarr result through which `compute` passes values from the nodes to Python."""

from __future__ import annotations

import contextlib
import os
import secrets
import tempfile
import warnings
from collections.abc import Iterator

import psutil

from gridshift import stores
from gridshift.engine.units import size
from gridshift.errors import AccessDenied, RequestRefused, StoreFailed
from gridshift.locations import Location, absolute


def check_fits_memory(result_bytes: int) -> None:
    """Refuses a result that could not be loaded, before any time is spent on it."""
    if result_bytes > (free_bytes := psutil.virtual_memory().available):
        raise RequestRefused(
            f"the result takes {size(result_bytes)}, and {size(free_bytes)} of memory is free\n"
            "  Reduce it or select less, or store it with to_zarr."
        )


@contextlib.contextmanager
def temporary_store(folder: Location | None, is_local: bool) -> Iterator[str]:
    """A new location in `folder`, which is removed afterwards.

    The default for a cluster is the current folder, since its nodes seldom share a temporary one.
    """
    folder = absolute(folder or (tempfile.gettempdir() if is_local else os.getcwd()))
    location = f"{folder.rstrip('/')}/.gridshift-{secrets.token_hex(8)}.zarr"
    try:
        yield location
    except (AccessDenied, StoreFailed) as error:
        error.add_note(f"  The result is passed through {folder}. temp_store= chooses another.")
        raise
    finally:
        try:
            stores.remove(location)
        except FileNotFoundError:
            pass
        except OSError as error:
            warnings.warn(f"cannot remove {location}: {error}", stacklevel=2)
