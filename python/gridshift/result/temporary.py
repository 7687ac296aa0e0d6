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
from gridshift.engine.clusters import Cluster
from gridshift.engine.units import size
from gridshift.errors import AccessDenied, GridshiftError, RequestRefused, StoreFailed
from gridshift.locations import Location, absolute
from gridshift.manage import delete


def check_fits_memory(result_bytes: int) -> None:
    """Refuses a result that could not be loaded, before any time is spent on it."""
    if result_bytes > (free_bytes := psutil.virtual_memory().available):
        raise RequestRefused(
            f"the result takes {size(result_bytes)}, and {size(free_bytes)} of memory is free\n"
            "  Reduce it or select less, or store it with to_zarr."
        )


@contextlib.contextmanager
def temporary_store(folder: Location | None, cluster: Cluster) -> Iterator[str]:
    """A new location in `folder`, which is removed afterwards.

    The default for a cluster is the current folder, since its nodes seldom share a temporary one.
    """
    is_private = folder is None and cluster is None
    folder = absolute(folder or (tempfile.gettempdir() if is_private else os.getcwd()))
    location = f"{folder.rstrip('/')}/.gridshift-{secrets.token_hex(8)}.zarr"
    try:
        if is_private:
            os.mkdir(location, 0o700)
        yield location
    except (AccessDenied, StoreFailed) as error:
        error.add_note(f"  The result is passed through {folder}. temp_store= chooses another.")
        raise
    finally:
        try:
            stores.remove(location)
        except FileNotFoundError:
            pass
        except OSError:
            # The files may be the nodes', and not this account's.
            try:
                delete(location, cluster=cluster)
            except GridshiftError as error:
                warnings.warn(f"cannot remove {location}: {error}", stacklevel=2)
