"""The child process through which `gridshift run` writes NetCDF.

It reads the request as one line of JSON, and answers `{"staging": {"folder": FOLDER, "replaces":
[...], "plan": PLAN}}`. A second line says that this plan has committed there, and the answer is
`{"written": {"files": [...], "warnings": [...]}}`. Either may instead be `{"refused": TEXT}`
or `{"failed": TEXT}`. The process ends when stdin closes.
"""

import _thread
import contextlib
import json
import os
import signal
import sys
import threading
from collections.abc import Mapping
from typing import Any

import xarray as xr

from gridshift.errors import GridshiftError, RequestRefused
from gridshift.netcdf.export import NetCdfExport


def main() -> None:
    request = json.loads(sys.stdin.readline())
    export = NetCdfExport(
        request["dest"],
        request["source"],
        json.dumps(request["plan"]),
        shape=_root,
        overwrite=request["overwrite"],
        memory=request["memory"],
        series=request["series"],
        is_on_cluster=request["is_on_cluster"],
    )
    with export:
        plan = json.loads(export.staged_plan)
        _reply(staging={"folder": export.staging, "replaces": export.replaces, "plan": plan})
        if not sys.stdin.readline():
            return
        threading.Thread(target=_interrupt_when_stdin_closes, daemon=True).start()
        files = export.write()
    _reply(written={"files": files, "warnings": export.warnings})


def _interrupt_when_stdin_closes() -> None:
    os.read(sys.stdin.fileno(), 1)
    _thread.interrupt_main()


def _root(groups: Mapping[str, xr.Dataset]) -> Any:
    return groups[""] if len(groups) == 1 else groups


def _reply(**message: Any) -> None:
    print(json.dumps(message), flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt, BrokenPipeError):
        try:
            main()
        except RequestRefused as error:
            _reply(refused=str(error))
        except (GridshiftError, OSError) as error:
            _reply(failed=str(error))
        signal.signal(signal.SIGINT, signal.SIG_IGN)
