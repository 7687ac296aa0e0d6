"""A scheduler plugin that removes the CLUSTER folder, if Gridshift chose that folder itself."""

from __future__ import annotations

import asyncio
import contextlib
from typing import Any

from distributed import SchedulerPlugin

from gridshift.dask.plugin import SHUTDOWN_TIMEOUT_S

_STOP_TIMEOUT_S = SHUTDOWN_TIMEOUT_S + 5


def cleanup_plugin(folder: str, node_plugin: str) -> SchedulerPlugin:
    """A plugin that stops the nodes and removes `folder` when its scheduler closes."""

    # Nested, so that it is pickled by value and the scheduler does not need this package.
    class CleanupPlugin(SchedulerPlugin):
        name = f"gridshift-cleanup_plugin-{folder}"
        idempotent = True

        async def start(self, scheduler: Any) -> None:
            self.scheduler = scheduler

        async def before_close(self) -> None:
            import fsspec

            # Stop the nodes first, because a live node would write its lease again.
            with contextlib.suppress(ValueError, OSError):
                stopped = self.scheduler.unregister_worker_plugin(None, node_plugin)
                await asyncio.wait_for(stopped, _STOP_TIMEOUT_S)
            # This blocks the event loop, because an exiting Python starts no new thread.
            with contextlib.suppress(OSError, ImportError):
                files, path = fsspec.url_to_fs(folder)
                files.rm(path, recursive=True)

    return CleanupPlugin()
