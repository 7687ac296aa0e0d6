"""What `gridshift up --on dask` runs. If it fails, stdout holds the reason."""

import argparse
import sys

from distributed import Client

from gridshift import engine
from gridshift.dask import up
from gridshift.errors import GridshiftError, RequestRefused

_CONNECT_TIMEOUT_S = 5


def connect(address: str) -> Client:
    try:
        return Client(address, timeout=_CONNECT_TIMEOUT_S)
    except (OSError, ValueError) as error:
        raise RequestRefused(
            f"no Dask scheduler answers at {address}: {error}\n"
            "  Give --scheduler the address that the scheduler printed, as tcp://HOST:8786."
        ) from error


def main() -> int:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("command", choices=["up"])
    parser.add_argument("cluster")
    parser.add_argument("--scheduler", required=True)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--first-come-first-served", action="store_true")
    args, rest = parser.parse_known_args()
    names = (name.removeprefix("--") for name in rest[::2])
    node_options = dict(zip(names, rest[1::2], strict=True))
    node_options["first_come_first_served"] = args.first_come_first_served
    try:
        with connect(args.scheduler) as client:
            up(client, args.cluster, workers=args.workers, **node_options)
    except GridshiftError as error:
        print(error)
        return engine.REFUSED if isinstance(error, RequestRefused) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
