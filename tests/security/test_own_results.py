"""Users with accounts of their own can delete their results, and others cannot read them."""

import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest
import zarr
from inotify_simple import INotify, flags

import gridshift as gs
from support import BINARY, MAIN_JOB, Cluster, files, gridshift, tree_hashes, wait_until
from support.clients import wire
from support.clients.https import HTTPS
from support.clients.results import Results
from support.data.archives import chunk_path, synthetic, weather, write
from support.events import log_filter
from support.faults import Gate, Held, exchange
from support.multi_user import MEAN, MultiUserCluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other accounts")

UIDS = {"nodes": 61000, "ada": 61001, "bo": 61002, "nobody": 65534}
TEAM_GID = 61100
ENDLESS = synthetic("1700..2200", "300x600")
INDEXES = "__gridshift/*/checkpoints/*/*.index"


def as_account(name: str, groups="--clear-groups") -> tuple[str, ...]:
    return "setpriv", f"--reuid={UIDS[name]}", f"--regid={UIDS[name]}", groups


class Site(MultiUserCluster):
    """The nodes have an unprivileged account, and any account can write the users' folders."""

    def __init__(self, cluster: Cluster, home: Path):
        home.chmod(0o755)
        self.binary = shutil.copy(BINARY, home / "gridshift")
        for folder in (cluster.home, cluster.scratch):
            os.chown(folder, UIDS["nodes"], UIDS["nodes"])
        # The wrapper replaces the path of the binary, which this account may be unable to reach.
        run_copy = ("sh", "-c", f'shift; exec {self.binary} "$@"', "sh")
        environment = {"XDG_CACHE_HOME": str(cluster.home)}
        self.node_options = {"wrapper": (*as_account("nodes"), *run_copy), "env": environment}
        cluster.add(2, HTTPS, **self.node_options)
        super().__init__(cluster, home)
        self.ada.chmod(0o777)
        self.bo.chmod(0o777)

    def shell(self, name: str, *command, options=()) -> subprocess.CompletedProcess:
        env = {"GRIDSHIFT_TOKEN": self.tokens.get(name, ""), "PATH": f"{self.home}:{os.defpath}"}
        env["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")
        words = [str(word) for word in (*as_account(name, *options[:1]), *options[1:], *command)]
        return subprocess.run(words, capture_output=True, text=True, env=env, cwd=self.home)

    def do(self, name: str, *words, status=0) -> str:
        done = self.shell(name, self.binary, *words, f"--cluster={self.folder}")
        assert done.returncode == status, done.stderr
        return done.stdout + done.stderr

    def readers(self, dest: Path) -> set[str]:
        """The accounts that can read any file under `dest`. Only `nobody` is in the team."""
        groups = {"ada": (), "bo": (), "nobody": (f"--groups={TEAM_GID}",)}
        command = ("grep", "-ls", "", *files(dest))
        return {name for name in groups if self.shell(name, *command, options=groups[name]).stdout}


@pytest.fixture(scope="module")
def site():
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "service")) as cluster:
        yield Site(cluster, Path(home))


def test_a_result_is_private_until_it_is_shared(site):
    site.do("ada", "run", site.era, dest := site.ada / "new/private.zarr", *MEAN)
    assert site.readers(dest) == {"ada"}
    assert site.shell("ada", site.binary, "verify", dest).returncode == 0
    assert "may not read" in site.do("bo", "run", dest, site.bo / "stolen", *MEAN, status=2)

    for readers, expected in [
        (["nobody", UIDS["bo"]], {"ada", "bo", "nobody"}),
        ([f"group:{TEAM_GID}"], {"ada", "nobody"}),
        ([], {"ada"}),
        (["everyone"], {"ada", "bo", "nobody"}),
    ]:
        site.do("ada", "share", dest, *readers)
        assert site.readers(dest) == expected
    site.do("ada", "run", site.era, dest, *MEAN)
    assert site.readers(dest) == {"ada", "bo", "nobody"}

    before = tree_hashes(dest)
    site.do("bo", "share", dest, status=2)
    site.do("bo", "delete", dest, status=2)
    assert site.shell("bo", site.binary, "delete", dest).returncode == 1
    site.shell("bo", "rm", "-rf", dest)
    assert site.shell("bo", "find", dest, "-writable").stdout == ""
    assert tree_hashes(dest) == before
    assert site.shell("ada", "rm", "-r", dest.parent).returncode == 0


@pytest.mark.parametrize("suffix", ["zarr", "icechunk"])
def test_a_remote_users_result_is_closed_to_all_accounts_until_it_is_shared(site, suffix):
    ada, dest = Results(site), site.ada / f"remote.{suffix}"
    temporary = Path(ada.run()["dest"])
    assert ada.run(dest=dest)["state"] == "committed"
    assert ada.open(temporary)["files"]
    assert site.readers(dest) == site.readers(temporary) == set()

    ada.post("share", dest, version=ada.open(dest)["version"], readers=[str(UIDS["bo"])])
    assert site.readers(dest) == {"bo"}
    assert ada.run("--var=t2m", "--reduce=max", dest=dest, mode="w")["state"] == "committed"
    assert site.readers(dest) == set()
    for result in (dest, temporary):
        ada.post("delete", result, version=ada.open(result)["version"])
        assert not result.exists()


def test_a_netcdf_result_is_private(site):
    (folder := site.ada / "netcdf").mkdir()
    folder.chmod(0o777)
    site.run("ada", site.era, folder / "out.nc")
    assert [file.name for file in files(folder)] == ["out.nc"]
    # The test's own account has submitted the job.
    assert site.readers(folder) == set()


def test_a_running_job_is_private_and_its_result_is_deleted_after_a_cancel(site):
    dest = site.ada / "running.zarr"
    job = site.do("ada", "run", ENDLESS, dest, *MAIN_JOB, "--detach").split("job ")[1].split()[0]
    wait_until(lambda: list(dest.glob("__gridshift/*/staging/*")), "staging")
    assert site.readers(dest) == {"ada"}
    assert "is using" in site.do("ada", "delete", dest, status=2)

    site.command("ada", "cancel", site.folder, job)
    site.do("ada", "delete", dest)
    assert not (dest / "zarr.json").exists()
    assert not files(dest) or not site.readers(dest)


def test_in_a_common_folder_only_its_owner_deletes_a_result(site):
    (common := site.home / "common").mkdir()
    os.chown(common, UIDS["nodes"], UIDS["nodes"])
    for user in ("ada", "bo"):
        gridshift("allow", site.folder, f"--user={user}", f"--write={common}")
    site.do("ada", "run", site.era, dest := common / "out.zarr", *MEAN)
    site.do("bo", "run", site.era, dest, "--reduce=max", status=2)
    assert site.readers(dest) == {"ada"}
    site.do("bo", "run", site.era, dest, *MEAN)
    assert site.readers(dest) == {"ada", "bo"}

    assert "is ada's" in site.do("bo", "delete", dest, status=2)
    site.do("ada", "delete", dest)
    assert os.listdir(common) == []


@pytest.fixture
def sticky(site, request) -> Path:
    """A folder like /scratch, in which ada may run jobs."""
    (folder := site.ada / request.node.name).mkdir()
    folder.chmod(0o1777)
    return folder


def test_a_result_is_not_written_into_another_accounts_folder(site, sticky):
    site.do("ada", "run", site.era, dest := sticky / "out.zarr", *MEAN)
    traps = [sticky / "new.zarr", sticky / ".out.zarr.gridshift-new"]
    assert site.shell("nobody", "mkdir", "-m777", *traps).returncode == 0
    assert "another account" in site.do("ada", "run", site.era, traps[0], *MEAN, status=2)
    overwrite = ("run", site.era, dest, "--reduce=max", "--overwrite", f"--cluster={site.folder}")
    site.shell("ada", site.binary, *overwrite)
    assert site.readers(sticky) == {"ada"}


@pytest.mark.parametrize("below", ["out.zarr", "new/out.zarr"])
def test_a_strangers_folder_above_dest_shares_no_result(site, below):
    (common := site.ada / f"scratch{len(below)}").mkdir()
    common.chmod(0o1777)
    (trap := common / "results").mkdir()
    os.chown(trap, UIDS["nobody"], TEAM_GID)
    trap.chmod(0o2777)
    # The owner, bo, the group, the mask and others, in the kernel's format.
    entries = [(0x01, -1), (0x02, UIDS["bo"]), (0x04, -1), (0x10, -1), (0x20, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", tag, 7, it) for tag, it in entries)
    os.setxattr(trap, "system.posix_acl_default", acl)
    site.do("ada", "run", site.era, trap / below, *MEAN)
    assert site.readers(trap) == {"ada"}


def test_a_colleagues_folder_shares_with_its_group_if_nobody_else_could_have_made_it(site):
    (team := site.ada / "projects/team").mkdir(parents=True)
    team.parent.chmod(0o755)
    os.chown(team, UIDS["bo"], TEAM_GID)
    team.chmod(0o2777)
    site.do("ada", "run", site.era, team / "out.zarr", *MEAN)
    assert site.readers(team) == {"ada", "nobody"}


def test_a_run_without_a_cluster_stages_nothing_in_another_accounts_folder(site, sticky):
    run = (site.binary, "run", site.era, dest := sticky / "out.zarr", "--memory=128MiB")
    site.shell("ada", *run, "--threads=1", *MEAN).check_returncode()
    dest.chmod(0o700)
    site.shell("nobody", "mkdir", "-m777", sticky / ".out.zarr.gridshift-new").check_returncode()
    assert site.shell("ada", *run, "--threads=1", "--reduce=max", "--overwrite").returncode != 0
    assert site.readers(sticky) == {"ada"}


def test_a_strangers_claim_does_not_close_a_sticky_folder(site, sticky):
    site.do("ada", "run", site.era, first := sticky / "first", *MEAN)
    assert site.shell("nobody", "mkdir", sticky / "__gridshift").returncode == 0
    claim = shutil.copy(first / "__gridshift/claim.json", sticky / "__gridshift")
    os.chown(claim, UIDS["nobody"], UIDS["nobody"])
    site.do("ada", "run", site.era, sticky / "second", *MEAN)

    first.chmod(first.stat().st_mode | 0o1000)
    assert "inside" in site.do("ada", "run", site.era, first / "inner", *MEAN, status=2)


def test_a_stranger_who_swaps_dest_gets_nothing_of_its_job(new_cluster, tmp_path):
    cluster, source = new_cluster(1), write(weather(40), tmp_path / "in.zarr", {"time": 20})
    with Held(chunk_path(source, 0)) as held:
        job = cluster.submit(source, dest := tmp_path / "out.zarr", *MEAN)
        held.wait_for_reader()
        dest.rename(tmp_path / "aside")
        dest.mkdir()
        os.chown(dest, UIDS["nobody"], UIDS["nobody"])
        os.utime(dest, (0, 0))
    cluster.wait(job, status=1)
    assert dest.stat().st_mtime == 0, "the nodes have staged files in the stranger's folder"


@pytest.mark.parametrize("owner", [UIDS["nobody"], 0], ids=["their own", "a result's"])
def test_a_stranger_who_swaps_in_a_forged_dest_gets_no_values(new_cluster, s3, tmp_path, owner):
    """The holder of a token can rename a result of theirs, which the nodes own, and write in it."""
    shared = MultiUserCluster(new_cluster(0), tmp_path)
    dest, forged = shared.ada / "out.zarr", shared.ada / "forged"
    s3.upload(write(weather(40), tmp_path / "in", {"time": 20}), source := f"{s3.bucket()}/in")
    gridshift("allow", shared.folder, f"--read={source}")
    with Gate(s3, rb"GET \S*/t2m/c/0/") as gate:
        shared.cluster.add(1, env=gate.node_env())
        job = shared.run("ada", source, dest, *MEAN, "--detach")["job"]
        gate.wait_for_sender()
        shutil.copytree(dest, forged)
        os.chown(forged, owner, -1)
        exchange(dest, forged)
        gate.deliver()
        shared.cluster.wait(job, status=1)
    assert not list(dest.glob("t2m*/c*"))
    assert not list(dest.glob("__gridshift/*/staging/*/*.*"))


def test_a_result_is_private_in_a_folder_that_its_user_made(site):
    (parent := site.ada / "parent").mkdir()
    parent.chmod(0o777)
    site.shell("ada", "mkdir", "-m777", dest := parent / "made.zarr").check_returncode()
    site.do("ada", "run", site.era, dest, *MEAN)
    assert site.readers(dest) == {"ada"}


@pytest.mark.parametrize(("maker", "mode"), [("ada", 0o1777), ("ada", 0o755), ("root", 0o1777)])
def test_an_open_folder_that_the_nodes_cannot_replace_is_refused_as_dest(site, maker, mode):
    (dest := site.ada / f"{maker}{mode}/made.zarr").mkdir(parents=True)
    dest.parent.chmod(mode)
    dest.chmod(0o777)
    os.chown(dest, UIDS.get(maker, 0), -1)

    assert "cannot close it" in site.do("ada", "run", site.era, dest, *MEAN, status=2)
    assert not list(dest.iterdir())

    site.do("ada", "run", site.era, dest / "inside.zarr", *MEAN)
    assert site.readers(dest) == {"ada"}


def test_a_job_runs_though_the_coordinator_alone_may_not_write_in_dest(site, new_cluster, tmp_path):
    (results := tmp_path / "results").mkdir(0o555)
    cluster = new_cluster(0)
    cluster.add(1, wrapper=("setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"))
    cluster.add(1)
    cluster.run(site.era, results / "out", *MEAN)
    assert len(cluster.events("coordinator_elected")) == 2


def test_a_result_is_shared_though_the_coordinator_alone_may_not_change_it(site, new_cluster):
    site.do("ada", "run", site.era, dest := site.ada / "handed.zarr", *MEAN)
    may_only_read = ("setpriv", "--bounding-set=-dac_override,-fowner", "--inh-caps=-all")
    (cluster := new_cluster(0)).add(1, wrapper=may_only_read)
    cluster.add(1)

    gridshift("share", dest, "nobody", f"--cluster={cluster.location}")

    assert len(cluster.events("coordinator_elected")) == 2
    assert site.readers(dest) == {"ada", "nobody"}


def test_a_setgid_folder_shares_with_its_group(site):
    (team := site.ada / "team").mkdir()
    os.chown(team, UIDS["nodes"], TEAM_GID)
    team.chmod(0o2755)
    site.do("ada", "run", site.era, team / "out.zarr", *MEAN)
    assert site.readers(team / "out.zarr") == {"ada", "nobody"}


def test_links_make_the_nodes_delete_and_share_nothing_of_anothers(site):
    site.do("bo", "run", site.era, theirs := site.bo / "theirs.zarr", *MEAN)
    site.do("ada", "run", site.era, own := site.ada / "linked.zarr", *MEAN)
    before = tree_hashes(theirs)
    links = f"ln -s {site.bo} {site.ada}/door && rm -r {own}/t2m && ln -s {theirs}/t2m {own}/t2m"
    assert site.shell("ada", "sh", "-c", links).returncode == 0

    site.do("ada", "delete", site.ada / "door/theirs.zarr", status=2)
    site.do("ada", "share", site.ada / "door/theirs.zarr", "everyone", status=2)
    assert "symbolic link" in site.do("ada", "delete", own, status=1)

    assert (tree_hashes(theirs), site.readers(theirs)) == (before, {"bo"})


def test_python_computes_overwrites_exports_shares_and_deletes(site):
    (home := site.ada / "notebook").mkdir(mode=0o777)
    home.chmod(0o777)
    script = f"""
import os, warnings, gridshift
os.chdir("{home}")
warnings.filterwarnings("error", "cannot remove")
t2m = gridshift.source("{site.era}").t2m
with gridshift.Client("{site.folder}"):
    mean = t2m.mean("time").compute()
    t2m.max("time").to_zarr("out.zarr")
    assert t2m.mean("time").to_zarr("out.zarr", mode="w").t2m.equals(mean)
    t2m.mean("time").to_netcdf("out.nc")
    gridshift.share("out.zarr", "nobody")
    t2m.min("time").to_zarr("gone.zarr")
    assert gridshift.delete("gone.zarr")
"""
    # This Python may lie where only root can read. The capability allows no writing.
    read_all = ("--clear-groups", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search")
    done = site.shell("ada", sys.executable, "-Bc", script, options=read_all)
    assert done.returncode == 0, done.stderr
    assert sorted(os.listdir(home)) == ["out.nc", "out.zarr"]
    assert site.readers(home / "out.zarr") == {"ada", "nobody"}


@pytest.fixture
def without_acls(site):
    """Bo's folder, on a file system that has no ACLs."""
    subprocess.run(["mount", "-t", "ramfs", "none", site.bo], check=True)
    os.chown(site.bo, UIDS["nodes"], UIDS["nodes"])
    yield site.bo
    subprocess.run(["umount", "--lazy", site.bo], check=True)


@pytest.mark.parametrize("name", ["out.zarr", "new/out.icechunk", "out.nc"])
def test_without_acls_a_users_dest_is_refused(site, without_acls, name):
    without_acls.chmod(0o777)
    assert "--not-private" in site.run("bo", site.era, without_acls / name, status=2)["error"]
    assert os.listdir(without_acls) == []


def test_without_acls_a_grant_can_give_up_privacy(site, without_acls):
    grant = ("allow", site.folder, "--user=bo", f"--write={without_acls}")
    assert gridshift(*grant, "--not-private")["not_private"] == {"bo": [str(without_acls)]}
    run = ("run", site.era, dest := without_acls / "out.zarr", *MEAN)
    site.do("bo", *run)
    assert site.readers(dest) == {"ada", "bo", "nobody"}

    assert gridshift(*grant)["not_private"] == {}
    assert "--not-private" in site.do("bo", *run, "--update", status=2)
    assert site.shell("bo", "rm", "-r", dest).returncode != 0
    site.do("bo", "delete", dest)
    assert os.listdir(without_acls) == []
    site.cluster.run(site.era, dest, *MEAN)
    for folder in (site.ada, site.bo):
        checks = gridshift("doctor", f"--dest={folder}/new", "--scratch-budget=16MiB")["checks"]
        assert ("without POSIX ACLs" in str(checks)) == (folder == without_acls)


@pytest.mark.parametrize("folder", ["closed", "closed/open"])
def test_a_link_in_a_closed_folder_is_like_a_name_that_does_not_exist(site, folder):
    top = Path(tempfile.mkdtemp(dir=site.home))
    (top / "closed/open").mkdir(parents=True)
    for path, mode in [(top, 0o755), (top / "closed", 0o700)]:
        os.chown(path, UIDS["nodes"], UIDS["nodes"])
        path.chmod(mode)
    (top / folder / "link").symlink_to(site.home)

    def answers(name: str, status: int) -> list[str]:
        way, dest = top / folder / name, f"ada/{top.name}"
        requests = [(way / "data/era.zarr", site.home / dest), (site.era, way / dest)]
        said = [site.do("ada", "run", *request, *MEAN, status=status) for request in requests]
        return [text.replace(str(way), "") for text in said]

    refusals = answers("link", 2)
    assert refusals == answers("absent", 2)
    assert all("real path" in refusal for refusal in refusals)
    (top / "closed").chmod(0o711)
    answers("link", 0)


def test_in_a_bucket_a_user_needs_no_credentials_to_delete(s3, new_cluster, tmp_path):
    shared, bucket = MultiUserCluster(new_cluster(0), tmp_path), s3.bucket()
    shared.cluster.add(1, env=s3.env)
    gridshift("allow", shared.folder, "--user=ada", f"--write={bucket}/ada")
    for name in ("out", "out2"):
        shared.run("ada", shared.era, f"{bucket}/ada/{name}")
    words = (f"{bucket}/ada/out", f"--cluster={shared.folder}")

    shared.command("bo", "delete", *words, status=2)
    assert "policy of its bucket" in shared.command("ada", "share", *words, status=2)["error"]
    assert shared.command("ada", "delete", *words)["deleted"]

    assert not files(s3.path(f"{bucket}/ada/out"))
    gridshift("verify", f"{bucket}/ada/out2", env=s3.env)


@pytest.mark.parametrize("name", ["replaced.zarr", "replaced.icechunk"])
def test_an_overwritten_result_is_private_again(site, name):
    site.do("ada", "run", site.era, dest := site.ada / name, *MEAN)
    site.do("ada", "share", dest, "everyone")
    site.do("ada", "run", site.era, dest, "--var=t2m", "--reduce=max", "--overwrite")
    assert site.readers(dest) == {"ada"}


@pytest.mark.parametrize("way", ["default ACL", "restored without ACLs"])
def test_sharing_with_nobody_shuts_out_those_who_could_write(site, way):
    (team := site.ada / way).mkdir()
    team.chmod(0o777)
    if way == "default ACL":
        tags = [(1, -1), (2, UIDS["bo"]), (4, -1), (8, TEAM_GID), (0x10, -1), (0x20, -1)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", tag, 7, id) for tag, id in tags)
        os.setxattr(team, "system.posix_acl_default", acl)
    site.do("ada", "run", site.era, dest := team / "out.zarr", *MEAN)
    if way != "default ACL":
        os.removexattr(dest, "system.posix_acl_access")
        os.chown(dest, -1, TEAM_GID)
        dest.chmod(0o770)
    assert "nobody" in site.readers(dest)

    site.do("ada", "share", dest)
    assert site.readers(dest) == {"ada"}


def test_the_nodes_may_remove_what_a_user_makes_in_their_result(site):
    site.do("ada", "run", site.era, dest := site.ada / "edited.zarr", *MEAN)
    record = dest / "__gridshift/of-an-edit/record"
    assert site.shell("ada", "sh", "-c", f"mkdir {record.parent} && touch {record}").returncode == 0
    assert site.shell("nodes", "rm", "-r", record.parent).returncode == 0


def test_no_node_opens_a_checkpoint_that_a_user_has_made(site):
    site.do("ada", "run", site.era, dest := site.ada / "junk.zarr", *MEAN)
    (records,) = (path for path in (dest / "__gridshift").iterdir() if len(path.name) == 16)
    index = records / f"checkpoints/0/{1:016x}.index"
    assert (
        site.shell("ada", "sh", "-c", f"mkdir -p {index.parent} && date >{index}").returncode == 0
    )

    with INotify() as watch:
        watch.add_watch(index, flags.ACCESS)
        update = ("run", site.era, dest, "--var=t2m", "--by=year", "--reduce=max", "--update")
        site.shell("ada", site.binary, *update, f"--cluster={site.folder}")
        assert not any(event.mask & flags.ACCESS for event in watch.read(timeout=0))


@pytest.fixture
def common(site, request) -> Path:
    """A folder in which both users may run jobs, and ada has a private result."""
    (folder := site.home / f"common-{abs(hash(request.node.name))}").mkdir()
    os.chown(folder, UIDS["nodes"], UIDS["nodes"])
    for user in ("ada", "bo"):
        gridshift("allow", site.folder, f"--user={user}", f"--write={folder}")
    site.do("ada", "run", site.era, folder / "private.zarr", *MEAN)
    return folder


def references_to(store: Path, file: Path) -> Path:
    keys = (path.relative_to(store) for path in files(store))
    refs = {
        str(key): (store / key).read_text() if key.name.startswith(".z") else [str(store / key)]
        for key in keys
        if key.parts[0] != "__gridshift"
    }
    file.write_text(json.dumps({"version": 1, "refs": refs}))
    return file


@pytest.mark.parametrize("way", ["name", "glob", "link", "references", "repository"])
def test_in_a_common_folder_no_job_copies_another_users_private_result(site, common, way):
    source = common / ("priv*.zarr" if way == "glob" else "private.zarr")
    if way == "link":
        (source := common / "link.zarr").symlink_to("private.zarr")
    elif way == "references":
        site.do("ada", "run", site.era, common / "v2.zarr", *MEAN, "--zarr-format=2")
        source = references_to(common / "v2.zarr", site.bo / "references.json")
    elif way == "repository":
        site.do("ada", "run", site.era, source := common / "private.icechunk", *MEAN)

    refusal = site.do("bo", "run", source, common / "copy.zarr", "--var=t2m", status=2)
    assert "is a private result of ada" in refusal
    assert not (common / "copy.zarr").exists()
    if way != "references":
        site.do("ada", "run", source, common / "own.zarr", "--var=t2m")
    gridshift("allow", site.folder, f"--read={common}")
    site.do("bo", "run", source, common / "copy.zarr", "--var=t2m")


@pytest.mark.parametrize(
    ("reader", "status"),
    [
        (UIDS["bo"], 0),
        (f"group:{UIDS['bo']}", 0),
        ("everyone", 0),
        ("nobody", 2),
        (f"group:{TEAM_GID}", 2),
    ],
)
def test_in_a_common_folder_jobs_read_what_is_shared(site, common, reader, status):
    site.do("ada", "share", source := common / "private.zarr", reader)
    site.do("bo", "run", source, common / "copy.zarr", "--var=t2m", status=status)


def test_a_job_reads_several_results_of_a_team(site, common):
    os.chown(common, -1, UIDS["bo"])
    common.chmod(0o2755)
    for year in (2019, 2020):
        site.do("ada", "run", synthetic(str(year), "2x2"), common / f"{year}.zarr", *MEAN)
    site.do("bo", "run", common / "20*.zarr", common / "both.zarr", "--var=t2m")


def pass_of(result: Path) -> int:
    (records,) = (path for path in (result / "__gridshift").iterdir() if len(path.name) == 16)
    salts = [json.loads(record.read_text())["salt"] for record in records.glob("pass.json")]
    return (int(records.name, 16) + sum(salts)) % 2**64


def age_passes(folder: Path, seconds: int):
    for record in folder.glob("*/__gridshift/*/pass.json"):
        fields = json.loads(record.read_text())
        record.write_text(json.dumps(fields | {"drawn_unix_s": fields["drawn_unix_s"] - seconds}))


def is_accepted_with(site, kept_pass: int, source: Path, dest: Path) -> bool:
    with site.channel("bo") as channel:
        reply = channel.submit(wire.submission(source, dest, shown=(UIDS["bo"], kept_pass)))
    assert reply.startswith(wire.ACCEPTED) or b"is a private result of ada" in reply
    return reply.startswith(wire.ACCEPTED)


def test_a_pass_that_a_groups_former_member_has_kept_expires(site, common):
    os.chown(common, -1, TEAM_GID)
    common.chmod(0o2755)
    sources = [common / f"{year}.zarr" for year in (2019, 2020)]
    for source in sources:
        site.do("ada", "run", synthetic(source.stem, "2x2"), source, *MEAN)
    for turn, age_s in enumerate([0, 301, -3600]):
        age_passes(common, age_s)
        kept = [pass_of(source) for source in sources]
        assert not is_accepted_with(site, kept[0], sources[0], site.bo / "kept.zarr")
        assert pass_of(sources[1]) != kept[1]
        assert is_accepted_with(site, pass_of(sources[0]), sources[0], common / f"new-{turn}.zarr")

    age_passes(common, 301)
    command = (site.binary, "run", common / "20*.zarr", common / "both.zarr", "--var=t2m")
    for groups, status in [(f"--groups={TEAM_GID}", 0), ("--clear-groups", 2)]:
        done = site.shell("bo", *command, f"--cluster={site.folder}", options=(groups,))
        assert done.returncode == status, done.stderr


def test_the_pass_of_a_result_that_the_nodes_cannot_write_expires(site, common):
    copy = f"cp -r private.zarr own.zarr; chown -R {UIDS['ada']}:{UIDS['nodes']} own.zarr"
    subprocess.run(f"{copy}; chmod -R u=rwX,g=rX,o= own.zarr", shell=True, cwd=common, check=True)
    source = common / "own.zarr"
    assert not is_accepted_with(site, pass_of(source), source, common / "copy.zarr")
    run = ("run", source, site.bo / "of-the-group.zarr", "--var=t2m")
    assert "only if they may write there" in site.do("bo", *run, status=2)
    gridshift(*(grant := ("allow", site.folder, f"--read={source}")))
    site.do("bo", *run)
    gridshift(*grant, "--withdraw")


def test_naming_its_owners_account_opens_no_private_result(site, common):
    command = (site.binary, "run", common / "private.zarr", common / "copy.zarr", "--var=t2m")
    with_bos_token = ("env", f"GRIDSHIFT_TOKEN={site.tokens['bo']}")
    assert site.shell("ada", *with_bos_token, *command, f"--cluster={site.folder}").returncode == 2


def test_in_a_common_folder_no_job_overwrites_another_users_private_result(site, common):
    before = tree_hashes(dest := common / "private.zarr")
    site.run("bo", site.era, dest, "--var=t2m", "--reduce=max", "--overwrite", status=2)
    assert tree_hashes(dest) == before


def test_repeating_a_request_opens_no_private_repository(site, common):
    site.do("ada", "run", site.era, dest := common / "private.icechunk", *MEAN)
    assert "private result" in site.do("bo", "run", site.era, dest, *MEAN, status=2)
    assert site.readers(dest) == {"ada"}


def test_no_job_copies_a_result_that_the_operator_has_closed(site, common):
    site.cluster.run(site.secret, source := common / "closed.zarr", *MEAN)
    site.do("bo", "run", source, common / "while-open.zarr", "--var=t2m")
    gridshift("share", source, f"--cluster={site.folder}")
    site.do("bo", "run", source, common / "copy.zarr", "--var=t2m", status=2)


@pytest.mark.parametrize("before", ["result", "nothing", "empty", "staged", "set-aside"])
def test_a_user_overwrites_their_result_in_a_sticky_folder(site, sticky, before):
    dest = sticky / "out.zarr"
    if before == "empty":
        site.shell("ada", "mkdir", dest).check_returncode()
    elif before != "nothing":
        site.do("ada", "run", site.era, dest, *MEAN)
    if before == "staged":
        site.do("ada", "run", site.era, sticky / ".out.zarr.gridshift-new", *MEAN)
    elif before == "set-aside":
        dest.rename(sticky / ".out.zarr.gridshift-previous")

    site.do("ada", "run", site.era, dest, "--var=t2m", "--reduce=max", "--overwrite")

    assert os.listdir(sticky) == ["out.zarr"]
    assert (zarr.open_array(dest / "t2m")[:] == weather().t2m.max("time").values).all()
    assert site.readers(dest) == {"ada"}


def test_in_a_sticky_folder_the_nodes_move_nothing_of_anothers(site, common):
    common.chmod(0o1777)
    site.do("ada", "share", dest := common / "private.zarr", "everyone")
    dest.chmod(0o777)
    before = tree_hashes(dest)
    overwrite = ("run", site.era, dest, "--var=t2m", "--reduce=max", "--overwrite")
    assert "is ada's" in site.do("bo", *overwrite, status=1)
    assert tree_hashes(dest) == before


@pytest.mark.parametrize("is_shared", [False, True])
def test_repeating_a_request_opens_no_later_update(site, common, is_shared):
    site.do("bo", "run", site.era, dest := common / "private.zarr", *MEAN)
    if is_shared:
        site.do("ada", "share", dest, UIDS["bo"])
        site.do("bo", "run", site.era, dest, *MEAN)
    own = write(weather() + 1, site.ada / f"unshared{is_shared}.zarr", {"time": 100})
    site.do("ada", "run", own, dest, *MEAN, "--update")
    assert site.readers(dest) == ({"ada", "bo"} if is_shared else {"ada"})


def test_without_the_cluster_nothing_is_changed_before_a_repeaters_eyes(site, common):
    site.do("bo", "run", site.era, dest := common / "private.zarr", *MEAN)
    update = ("run", site.era, dest, "--var=t2m", "--reduce=max", "--update", "--memory=128MiB")
    before = tree_hashes(dest)
    for words in (("edit", dest), (*update, "--threads=1")):
        assert "repeated its request" in site.shell("ada", site.binary, *words).stderr
    assert tree_hashes(dest) == before

    site.do("ada", "share", dest)
    assert site.shell("ada", site.binary, "edit", dest).returncode == 0


@pytest.mark.parametrize("sees_claim", [True, False], ids=["later", "at the same moment"])
def test_a_teams_member_who_repeats_a_request_holds_up_no_edit(site, common, sees_claim):
    site.do("ada", "share", dest := common / "private.zarr", f"group:{UIDS['bo']}")
    mode = (claim := dest / "__gridshift/claim.json").stat().st_mode
    claim.chmod(mode if sees_claim else 0o600)
    site.do("bo", "run", site.era, dest, *MEAN)
    claim.chmod(mode)
    assert site.shell("ada", site.binary, "edit", dest).returncode == 0


@pytest.fixture
def stopped():
    """A site whose nodes have left, and the DEST of a job of ada's that they have saved."""
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "service")) as cluster:
        site = Site(cluster, Path(home))
        request = (ENDLESS, dest := site.ada / "stopped.zarr", "--reduce=var", "--detach")
        job = site.do("ada", "run", *request).split("job ")[1].split()[0]
        wait_until(lambda: gridshift("status", site.folder, job)["bytes_sent"], "partial results")
        gridshift("down", site.folder)
        assert list(dest.glob(INDEXES))
        yield site, dest


def test_a_user_deletes_their_result_with_its_checkpoints(stopped):
    site, dest = stopped
    assert site.readers(dest) == {"ada"}
    deleted = site.shell("ada", site.binary, "delete", dest)
    assert (deleted.returncode, dest.exists()) == (0, False), deleted.stderr


def test_a_users_job_goes_on_from_its_own_checkpoints_and_reads_no_lengthened_one(stopped):
    site, dest = stopped
    index = next(dest.glob(INDEXES))
    for number in range(20):
        os.truncate(shutil.copy(index, index.with_name(f"{number:016x}.index")), 15 << 20)

    site.node_options["env"]["GRIDSHIFT_LOG"] = log_filter("shard_restored")
    site.cluster.add(2, **site.node_options)

    wait_until(lambda: site.cluster.events("shard_restored"), "the job to go on")
    for node in site.cluster.nodes[-2:]:
        assert psutil.Process(node.pid).io_counters().read_chars < 150 << 20


@pytest.mark.parametrize("name", ["staged.zarr", "staged.icechunk"])
def test_sharing_a_result_opens_none_of_its_earlier_stages(site, name):
    months = gs.source(site.era)["t2m"].groupby("time.month")
    plan = site.home / "anomaly.json"
    plan.write_text(json.dumps((months - months.mean()).plan().logical_plan))
    update = ("run", site.era, dest := site.ada / name, f"--plan={plan}", "--update")
    site.do("ada", *update)
    site.do("ada", "share", dest, "everyone")
    site.do("ada", *update)

    (kept,) = dest.glob("__gridshift/*/intermediate")
    assert site.readers(kept) == {"ada"}
    assert site.shell("bo", site.binary, "verify", dest).returncode == 0
    assert site.shell("bo", site.binary, "plan", dest, *MEAN).returncode == 0
    assert site.shell("ada", "rm", "-r", dest).returncode == 0


def test_sharing_closes_the_earlier_stages_that_an_older_release_left_open(site):
    months = gs.source(site.era)["t2m"].groupby("time.month")
    plan = site.home / "older-anomaly.json"
    plan.write_text(json.dumps((months - months.mean()).plan().logical_plan))
    site.do("ada", "run", site.era, dest := site.ada / "older.zarr", f"--plan={plan}", "--update")
    (kept,) = dest.glob("__gridshift/*/intermediate")
    os.setxattr(kept, "system.posix_acl_access", os.getxattr(kept, "system.posix_acl_default"))

    site.do("ada", "share", dest, "everyone")

    assert site.readers(kept) == {"ada"}


def test_overwriting_a_repository_lets_in_no_team_that_was_shut_out(site):
    (team := site.ada / "shut-out").mkdir()
    os.chown(team, -1, TEAM_GID)
    team.chmod(0o2777)
    site.do("ada", "run", site.era, dest := team / "out.icechunk", *MEAN)
    site.do("ada", "share", dest)
    site.do("ada", "run", site.era, dest, "--var=t2m", "--reduce=max", "--overwrite")
    assert site.readers(dest) == {"ada"}


def test_the_operators_share_shuts_out_a_colleague_who_could_write(site):
    (folder := site.home / "of-the-operator").mkdir()
    folder.chmod(0o777)
    tags = [(1, -1), (2, UIDS["bo"]), (4, -1), (0x10, -1), (0x20, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", tag, 7, id) for tag, id in tags)
    os.setxattr(folder, "system.posix_acl_default", acl)
    site.cluster.run(site.era, dest := folder / "out.zarr", *MEAN)
    gridshift("share", dest, f"--cluster={site.folder}")
    assert site.readers(dest) == set()


def test_the_operators_overwrite_of_a_repository_shuts_out_its_readers(site):
    site.do("ada", "run", site.era, dest := site.ada / "taken-over.icechunk", *MEAN)
    site.do("ada", "share", dest, UIDS["bo"])
    site.cluster.run(site.era, dest, "--var=t2m", "--reduce=max", "--overwrite")
    assert site.readers(dest) == {"ada"}


@pytest.mark.parametrize("name", ["updated.zarr", "updated.icechunk"])
def test_the_operators_update_from_a_closed_source_shuts_out_the_readers(site, name):
    site.do("ada", "run", site.era, dest := site.ada / name, *MEAN)
    site.do("ada", "share", dest, UIDS["bo"])
    site.cluster.run(site.era, dest, "--var=t2m", "--by=year", "--reduce=max", "--update")
    assert site.readers(dest) == {"ada", "bo"}
    closed = write(weather() + 1, site.home / f"closed-{name}-source", {"time": 100})
    site.cluster.run(closed, dest, *MEAN, "--update")
    assert site.readers(dest) == {"ada"}


@pytest.mark.parametrize("way", ["linked archive", "link to a secret", "private result"])
def test_the_operators_update_keeps_the_readers_only_if_the_owner_could_make_it(site, common, way):
    if way == "linked archive":
        (link := site.home / "linked-data").symlink_to(site.data)
        source = link / "era.zarr"
    elif way == "link to a secret":
        (source := common / "latest.zarr").symlink_to(site.secret)
    else:
        site.do("bo", "run", site.era, source := common / "of-bo.zarr", "--var=t2m")
    site.do("ada", "share", dest := common / "private.zarr", "nobody")

    site.cluster.run(source, dest, "--var=t2m", "--by=year", "--reduce=max", "--update")

    assert ("nobody" in site.readers(dest)) == (way == "linked archive")


def test_in_a_sticky_folder_results_of_the_user_and_the_nodes_replace_each_other(site, sticky):
    local = (site.binary, "run", site.era, dest := sticky / "out.zarr", "--memory=128MiB")
    site.shell("ada", *local, "--threads=1", *MEAN).check_returncode()
    site.do("ada", "run", site.era, dest, "--var=t2m", "--reduce=max", "--overwrite")

    refused = site.shell("ada", *local, "--threads=1", *MEAN, "--overwrite")

    assert (refused.returncode, "give --cluster" in refused.stderr) == (2, True)
    assert os.listdir(sticky) == ["out.zarr"]
