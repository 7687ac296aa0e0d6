"""Runs a table of builds and jobs on separate machines, and checks each answer before it goes on.

Start it on every host, with the same arguments but for --index:

    python -m bench.scale.separate_machines --hosts alder,birch,cedar --index 0 \\
        ./new=p90,p90,median ./old=p90,p90,median ./new@1=p90

Each row of the table, BINARY[@MACHINES]=JOB,..., runs on new nodes. The first host runs no node: it
serves CLUSTER and the results by S3, submits the jobs, and writes the JSON. The other hosts only
learn from it when a row has ended, and answer with samples of their cores and links.

A job with `+trace` behind its name also records when each machine finished each phase (phases.py).

With `--stores N` the last N hosts run no nodes. Each serves a copy of one zstd archive to its share
of the others, for the jobs `stored-p90` and `stored-mean`. Their yardstick is a row that runs the
program of `make probes` in place of nodes: `target/release/read-only=just-read`.

`--namespaces N` rehearses the table on one machine, with N one-core hosts. That needs root.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from support.faults.network import HUB_ADDRESS, Network
from support.servers.s3 import KEY, SECRET, S3Server, client_env

S3_PORT, ROW_PORT, NODE_PORT = 7070, 7071, 7100
SAMPLE_INTERVAL_S = 0.5
HOST_TIMEOUT_S = 300
ARCHIVE_BUCKET = "s3://archive"
ARCHIVE_URL = f"{ARCHIVE_BUCKET}/era.zarr"
JUST_READ = ["just-read"]
# Each waits for one request at a time.
READ_THREADS_PER_CORE = 4


@dataclass
class Row:
    binary: Path
    jobs: list[str]
    machines: int | None

    @classmethod
    def parse(cls, text: str):
        build, jobs = text.rsplit("=", 1)
        binary, _, machines = build.partition("@")
        return cls(Path(binary).resolve(), jobs.split(","), int(machines) if machines else None)

    def members(self, options) -> list[int]:
        """The indices of the hosts that run nodes. They are spread, since neighbours are alike."""
        available = len(options.hosts) - 1 - options.stores
        count = self.machines or available
        return [1 + number * available // count for number in range(count)]


def cluster_url(row_number: int) -> str:
    return f"s3://bench/cluster-{row_number}"


def archive_env(options, rank: int) -> dict[str, str]:
    """The variable that points the `rank`th member of a row at its copy of the archive."""
    if not options.stores:
        return {}
    host = options.hosts[-1 - rank % options.stores]
    entry = {"endpoint": f"http://{host}:{S3_PORT}", "region": "us-east-1"}
    entry |= {"access_key_id": KEY, "secret_access_key": SECRET}
    return {"GRIDSHIFT_STORES": json.dumps({ARCHIVE_BUCKET: entry})}


def sample(node_pid: int) -> dict[str, float]:
    """The time, and counters of this host and its node, in seconds and bytes."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    of_node = Path(f"/proc/{node_pid}/stat").read_text().rpartition(")")[2].split()
    ticks = {
        name: sum(int(line[column]) for line in lines if line[0] in cores)
        for name, column in {"idle": 4, "disk_wait": 5, "stolen": 8}.items()
    }
    ticks |= {"node_user": int(of_node[11]), "node_kernel": int(of_node[12])}
    links = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's traffic shows on two interfaces, so they are not added up.
    received = max(int(counts.split()[0]) for name, counts in links if name.strip() != "lo")
    seconds = {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}
    return {"time": round(time.time(), 2), "received": received} | seconds


def connect(host: str) -> socket.socket:
    deadline = time.monotonic() + HOST_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, ROW_PORT))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


@contextlib.contextmanager
def node(options, number: int, row: Row, work: Path):
    command = [row.binary, "node", cluster_url(number), "--exit-with-stdin", "--cache=0"]
    command += [f"--listen=0.0.0.0:{NODE_PORT}", f"--advertise={options.hosts[options.index]}"]
    command += [f"--scratch={work}", *options.node_options.split()]
    env = os.environ | client_env(f"http://{options.hosts[0]}:{S3_PORT}")
    env |= archive_env(options, row.members(options).index(options.index))
    with subprocess.Popen(command, env=env, stdin=subprocess.PIPE) as process:
        yield process.pid
        process.kill()


def read_share(options, row: Row) -> str:
    """Reads and decodes this host's share of the archive, and returns the figures as JSON."""
    members = row.members(options)
    rank, threads = (
        members.index(options.index),
        READ_THREADS_PER_CORE * len(os.sched_getaffinity(0)),
    )
    share = (f"--rank={rank}", f"--ranks={len(members)}", f"--threads={threads}")
    env = os.environ | archive_env(options, rank)
    return subprocess.check_output([row.binary, ARCHIVE_URL, *share], env=env, text=True).strip()


def serve_archive(options, work: Path):
    """The part of the last hosts, which lasts until the first host has ended."""
    from bench.scale import checked_jobs  # Hosts that run nodes need no NumPy or xarray.

    archive = checked_jobs.archive_of(options.years, options.archive_gb, options.distinct_gb)
    binary = next(row.binary for row in options.table if row.jobs != JUST_READ)
    with S3Server(work, "0.0.0.0", S3_PORT) as s3:
        s3.path(ARCHIVE_BUCKET).mkdir()
        source = checked_jobs.synthetic_url(archive.years, archive.grid)
        archive.write(binary, source, s3.path(ARCHIVE_URL), work)
        with connect(options.hosts[0]) as link, link.makefile("rw") as first_host:
            print(options.index, len(os.sched_getaffinity(0)), file=first_host, flush=True)
            first_host.read()


def run_nodes(options, work: Path):
    """The part of most hosts: one node for each row, until the row has ended."""
    with connect(options.hosts[0]) as link, link.makefile("rw") as first_host:
        print(options.index, len(os.sched_getaffinity(0)), file=first_host, flush=True)
        for number, row in enumerate(options.table):
            if options.index not in row.members(options):
                continue
            if not first_host.readline():
                raise SystemExit("the first host has given up")
            if row.jobs == JUST_READ:
                print(read_share(options, row), file=first_host, flush=True)
                continue
            ended = threading.Thread(target=first_host.readline)
            ended.start()
            with node(options, number, row, work) as pid:
                samples = [sample(pid)]
                while ended.is_alive():
                    ended.join(SAMPLE_INTERVAL_S)
                    samples.append(sample(pid))
            print(json.dumps(samples), file=first_host, flush=True)


class Hosts:
    """The first host's links to the others. One that stops answering is left out."""

    def __init__(self, count: int):
        self.sockets, self.links, self.cores = {}, {}, {}
        with socket.create_server(("", ROW_PORT), backlog=count) as server:
            server.settimeout(HOST_TIMEOUT_S)
            while len(self.links) < count:
                link = server.accept()[0]
                link.settimeout(HOST_TIMEOUT_S)
                stream = link.makefile("rw")
                index, self.cores[index] = map(int, stream.readline().split())
                self.sockets[index], self.links[index] = link, stream

    def signal(self, members: list[int]):
        """Tells `members` that their next row begins, or that their present one has ended."""
        for index in self.links.keys() & members:
            with contextlib.suppress(OSError):
                print(file=self.links[index], flush=True)

    def ask(self, members: list[int], timeout_s: float) -> dict:
        """Signals `members`, and returns the answer of each."""
        self.signal(members)
        answers = {}
        for index in self.links.keys() & members:
            try:
                self.sockets[index].settimeout(timeout_s)
                answers[index] = json.loads(self.links[index].readline())
            except (OSError, ValueError):
                print(f"host {index} is lost", flush=True)
                del self.links[index]
        return answers


def run_jobs(options, work: Path):
    """The first host's part."""
    from bench.scale import checked_jobs, phases  # Hosts that run nodes need no NumPy or xarray.

    runs = []
    with S3Server(work, socket.gethostbyname(options.hosts[0]), S3_PORT) as s3:
        s3.path("s3://bench").mkdir()
        hosts = Hosts(len(options.hosts) - 1)
        archive = checked_jobs.archive_of(options.years, options.archive_gb, options.distinct_gb)
        runner = checked_jobs.Runner(s3, options.years, options.gb_per_core, (archive, ARCHIVE_URL))
        runner.env |= archive_env(options, 0)
        for number, row in enumerate(options.table):
            members = sorted(hosts.links.keys() & row.members(options))
            cores = sum(hosts.cores[index] for index in members)
            facts = {"row": number, "build": row.binary.name}
            facts |= {"machines": len(members), "cores": cores}
            if row.jobs == JUST_READ:
                shares = hosts.ask(members, HOST_TIMEOUT_S)
                runs.append(facts | checked_jobs.reading(list(shares.values())))
                print(checked_jobs.summary(runs[-1]), flush=True)
                options.json.write_text(json.dumps(runs))
                continue
            hosts.signal(members)
            runner.wait_for_nodes(row.binary, cluster_url(number), len(members))
            for job in row.jobs:
                trace = work / f"trace-{len(runs)}.json"
                runs.append(facts | runner.run(row.binary, cluster_url(number), job, cores, trace))
                print(checked_jobs.summary(runs[-1]), flush=True)
                options.json.write_text(json.dumps(runs))
            samples = hosts.ask(members, timeout_s=30)
            for run in runs[-len(row.jobs) :]:
                run |= checked_jobs.load(run, samples, hosts.cores)
                print(checked_jobs.summary(run), flush=True)
            options.json.write_text(json.dumps(runs))
    # A full-size trace takes minutes to read, so the other hosts are not kept waiting for this.
    for number, run in enumerate(runs):
        if (trace := work / f"trace-{number}.json").exists():
            run["phases"] = phases.summarize(trace)
            options.json.write_text(json.dumps(runs))


def rehearse(options):
    with Network() as network:
        machines = [network.add(options.mbit_s) for _ in range(options.namespaces)]
        hosts = ",".join([HUB_ADDRESS, *(machine.address for machine in machines)])
        script = [sys.executable, "-m", __spec__.name, *sys.argv[1:], f"--hosts={hosts}"]
        processes = [subprocess.Popen([*network.hub.wrapper, *script, "--index=0"])]
        cores = sorted(os.sched_getaffinity(0))
        for index, machine in enumerate(machines, 1):
            pinned = (*machine.wrapper, "taskset", "-c", str(cores[index % len(cores)]))
            command = [*pinned, *script, f"--index={index}"]
            processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        raise SystemExit(max(abs(process.wait()) for process in processes))


def main():
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=layout)
    parser.add_argument("table", nargs="+", type=Row.parse, help="see JOBS in checked_jobs.py")
    parser.add_argument("--hosts", type=lambda text: text.split(","))
    parser.add_argument("--index", type=int, help="this host's place in --hosts, from 0")
    parser.add_argument("--years", type=int, default=2, help="of the input")
    parser.add_argument("--gb-per-core", type=float, default=8, help="the input of a job")
    parser.add_argument("--stores", type=int, default=0, help="hosts that serve the archive")
    parser.add_argument("--archive-gb", type=float, default=128, help="its decoded size")
    parser.add_argument("--distinct-gb", type=float, default=16, help="of that; the rest repeats")
    parser.add_argument("--node-options", default="", help="such as '--memory=3GiB'")
    parser.add_argument("--json", type=Path, default=Path("runs.json"))
    parser.add_argument("--work", help="where scratch and the S3 server keep their files")
    parser.add_argument("--namespaces", type=int, default=4, help="used without --hosts")
    parser.add_argument("--mbit-s", type=int, default=100_000, help="of each namespace's link")
    options = parser.parse_args()
    if not options.hosts:
        rehearse(options)
    with tempfile.TemporaryDirectory(dir=options.work) as work:
        if options.index == 0:
            run_jobs(options, Path(work))
        elif options.index < len(options.hosts) - options.stores:
            run_nodes(options, Path(work))
        else:
            serve_archive(options, Path(work))


if __name__ == "__main__":
    main()
