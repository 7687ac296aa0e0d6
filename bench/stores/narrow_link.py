"""How many bytes S3 sends, retransmissions included, when 16 nodes share one link. Needs root.

Too many transfers at once overflow the link's queue, and TCP then sends packets twice (journal
040). The bytes are counted at the server's interface. Every answer is compared with NumPy's.
"""

import argparse
import itertools
import random
import tempfile
from pathlib import Path

import numpy as np

from bench.common import answers, fields
from support import MAIN_JOB, Cluster, S3Server, binary, folder_bytes
from support.faults.network import Machine, Network

NODES = 16


def sent_bytes(machine: Machine) -> int:
    return int(machine.run("grep wire: /proc/net/dev").split(":")[1].split()[8])


def compare(options, work: Path, network: Network):
    data = options.keep or work
    fields.write(data, ["none", "zstd"], options.seed, tuple(map(int, options.grid.split("x"))))
    expected = answers.cached(data, ["p90"])["p90"]
    server, nodes = network.add(100_000), network.add(100_000)
    server.enter()
    with S3Server(work, server.address) as s3:
        source = f"{s3.bucket()}/zstd"
        fields.link_into_bucket(data / "zstd", s3.path(source))
        nodes.enter()
        runs = itertools.product(range(options.repeats), options.queue_ms, options.builds)
        for _, queue_ms, binary.BINARY in runs:
            limit = f"rate {options.mbit_s}mbit burst 256k latency {queue_ms}ms"
            network.hub.run(f"tc qdisc replace dev {nodes.link} root tbf {limit}")
            with (
                tempfile.TemporaryDirectory(dir=work) as home,
                Cluster(Path(home), env=s3.env) as cluster,
            ):
                cluster.add(NODES, "--threads=1", "--memory=1GiB")
                before = sent_bytes(server)
                wall_s = cluster.run(source, Path(home, "out"), *MAIN_JOB)["wall_s"]
                share = (sent_bytes(server) - before) / folder_bytes(data / "zstd")
                np.testing.assert_array_equal(answers.found(Path(home, "out"), "p90"), expected)
            name = binary.BINARY.name
            print(f"queue of {queue_ms} ms, {name}: {wall_s:.1f} s, {share:.3f} served", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--mbit-s", type=int, default=3000)
    parser.add_argument("--queue-ms", nargs="+", type=int, default=[150, 20])
    parser.add_argument("--grid", default="300x600")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--work", default="/dev/shm", help="needs 20 GB")
    parser.add_argument("--keep", type=Path, help="a folder in --work that keeps the input")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="gridshift-bench-", dir=options.work) as work,
        Network() as network,
    ):
        compare(options, Path(work), network)


if __name__ == "__main__":
    main()
