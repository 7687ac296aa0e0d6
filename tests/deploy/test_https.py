"""The HTTPS API on real nodes: its port, its certificates, and its answers."""

import base64
import hashlib
import ssl
import subprocess
import zlib
from urllib.parse import urlsplit

import numpy as np
import pytest
import xarray as xr

from support import gridshift, wait_until
from support.clients.https import HTTPS, Api, answer_on, new_id
from support.multi_user import MEAN, MultiUserCluster

ENDLESS = "synth://?years=1980..2024&grid=2000x4000"


def plan_of(source, *request):
    return gridshift("plan", source, *(request or MEAN))["logical_plan"]


def fingerprint_at(url: str) -> str:
    with Api(url).connect() as link:
        return hashlib.sha256(link.getpeercert(binary_form=True)).hexdigest()


@pytest.fixture
def site(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(1, HTTPS), tmp_path)


def test_queries_answer_as_the_commands_do(site):
    api, plan, dest = site.api("ada"), plan_of(site.era), site.ada / "mean.icechunk"
    greeting = api.call("GET", "/v1/")
    assert (greeting["api"], greeting["user"]) == (1, "ada")
    assert greeting["reductions"] == gridshift("reductions")["reductions"]
    assert api.query("describe", source=site.era) == gridshift("describe", site.era)
    options = {"no_dates": True, "extra_bytes": "padding", "time_overlaps": "allow"}
    assert api.query("describe", source=site.era, options=options)["dates"] == {}
    assert api.query("schema", source=site.era, plan=plan) == gridshift("schema", site.era, *MEAN)
    for option in ("recipes", "files"):
        asked = api.query("schema", source=site.era, plan=plan, options={option: True})
        assert asked == gridshift("schema", site.era, *MEAN, f"--{option}")
    planned = site.command("ada", "plan", site.era, *MEAN, f"--cluster={site.folder}")
    assert api.query("plan", source=site.era, plan=plan) == planned
    units = api.query("spell-units", options={"units": ["hPa", "degrees_north"]})
    assert units == gridshift("spell-units", "--units=hPa", "--units=degrees_north")
    assert api.submit(source=site.era, plan=plan, dest=dest)["state"] == "committed"
    assert api.query("verify", dest=dest) == gridshift("verify", dest)
    assert api.query("snapshot", dest=dest) == gridshift("snapshot", dest)


def test_a_job_gives_the_commands_result_and_its_call_may_be_repeated(site):
    api, id, dest = site.api("ada"), new_id(), site.ada / "remote"
    job = {"source": site.era, "plan": plan_of(site.era), "dest": dest}
    first = api.submit(id, **job)
    assert (first["state"], first["job"], first["submission"]) == ("committed", id, id)
    assert api.submit(id, **job) == first
    assert api.call("GET", f"/v1/jobs/{id}") == site.command("ada", "status", site.folder, id)
    assert [job["id"] for job in api.call("GET", "/v1/status")["jobs"]] == [id]
    site.run("ada", site.era, site.ada / "local")
    xr.testing.assert_identical(xr.open_zarr(dest), xr.open_zarr(site.ada / "local"))
    assert api.submit(**job, mode="update")["sub_shuffles_reused"] == first["sub_shuffles"]
    assert api.call("GET", f"/v1/jobs/{new_id()}", status=404)["failure"]["kind"] == "unknown_name"


def test_a_joined_job_goes_on_until_its_last_submission_is_withdrawn(site):
    api, request = site.api("ada"), {"source": ENDLESS, "plan": plan_of(ENDLESS)}
    first, second = (api.submit(wait=0, dest=site.ada / "out", **request) for _ in range(2))
    assert second["job"] == first["job"] != second["submission"]
    path = f"/v1/jobs/{first['job']}"
    assert api.call("DELETE", f"{path}?submission={first['submission']}")["state"] == "running"
    assert api.call("DELETE", f"{path}?submission={second['submission']}")["state"] == "cancelled"
    third = api.submit(wait=0, dest=site.ada / "out", **request)
    assert api.call("DELETE", f"/v1/jobs/{third['job']}")["state"] == "cancelled"


@pytest.mark.parametrize("is_inline", [True, False])
def test_a_large_operand_travels_in_the_plan_or_ahead_of_it(site, is_inline):
    api, id, era = site.api("ada"), new_id(), xr.open_zarr(site.era, consolidated=False)
    offsets = np.arange(era.sizes["lat"], dtype="<f8")
    chunk = zlib.compress(offsets.view("u1").reshape(-1, 8).T.tobytes())
    attached = {"dtype": "float64", "chunks": [len(offsets)]}
    attached["hashes"] = [hashlib.sha256(chunk).hexdigest()[:32]]
    if is_inline:
        attached["data"] = [base64.b64encode(chunk).decode()]
    else:
        api.call("PUT", f"/v1/jobs/{id}/attachments", chunk)
    plan = plan_of(site.era, "--expr=t2m=t2m + coords.lat")
    literal = {"op": "literal", "dims": ["lat"], "shape": [len(offsets)]}
    literal["values"] = {"attached": attached}
    plan["operators"] = [literal if own["op"] == "labels" else own for own in plan["operators"]]
    assert api.submit(id, source=site.era, plan=plan, dest=site.ada / "out")["state"] == "committed"
    expected = era.t2m + xr.DataArray(offsets, dims="lat")
    np.testing.assert_array_equal(xr.open_zarr(site.ada / "out").t2m, expected)


def test_any_node_serves_it_with_one_certificate_through_a_failover(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    assert site.cluster.status()["https"] is None
    site.cluster.add(2, HTTPS)
    status = site.cluster.status()
    urls = [node["https"]["url"] for node in status["nodes"] if node["https"]]
    assert {fingerprint_at(url) for url in urls} == {status["https"]["fingerprint"]}
    api = Api(urls[0], site.tokens["ada"])
    job = api.submit(wait=0, source=ENDLESS, plan=plan_of(ENDLESS), dest=site.ada / "out")["job"]
    site.cluster.nodes[0].kill()
    for url in urls:
        api = Api(url, site.tokens["ada"])
        wait_until(lambda api=api: api.send("GET", f"/v1/jobs/{job}").status == 200, "a successor")
        key = api.call("GET", "/v1/status")["page"].removeprefix("#")
        assert Api(url, key).call("GET", "/status")["viewer"] == "ada"
    assert api.call("DELETE", f"/v1/jobs/{job}")["state"] == "cancelled"


def test_the_nodes_of_up_share_one_port_which_no_other_cluster_gets(tmp_path):
    folder, other, small = (
        tmp_path / "cluster",
        tmp_path / "other",
        ("--memory=64MiB", "--threads=1"),
    )
    try:
        status = gridshift("up", folder, "--nodes=2", HTTPS, *small)
        url = status["https"]["url"]
        assert [node["https"] for node in status["nodes"]] == [status["https"]] * 2
        assert status["page"].startswith(f"{url}/#")
        same_port = f"--https={urlsplit(url).netloc}"
        assert "another cluster" in gridshift("up", other, same_port, *small, status=1)["error"]
        gridshift("drain", folder, status["nodes"][0]["id"])
        assert {fingerprint_at(url) for _ in range(8)} == {status["https"]["fingerprint"]}
        gridshift("down", folder)
        again = gridshift("up", folder, HTTPS, *small)
        assert again["https"]["fingerprint"] == status["https"]["fingerprint"]
    finally:
        gridshift("down", folder)
        gridshift("down", other)


def test_the_sites_certificate_is_served_and_a_wrong_key_is_refused(new_cluster, tmp_path):
    for name in ("site", "other"):
        files = ("-keyout", tmp_path / f"{name}.key", "-out", tmp_path / f"{name}.pem")
        subject = ("-subj", "/CN=site", "-addext", "subjectAltName=IP:127.0.0.1")
        making = ("openssl", "req", "-x509", "-nodes", "-newkey", "rsa:2048", *files, *subject)
        subprocess.run(making, check=True, capture_output=True)
    chain = f"--https-certificate={tmp_path}/site.pem"
    wrong = ("node", tmp_path / "refused", HTTPS, chain, f"--https-key={tmp_path}/other.key")
    assert "is not the key of" in gridshift(*wrong, status=2)["error"]
    https = new_cluster(1, HTTPS, chain, f"--https-key={tmp_path}/site.key").status()["https"]
    assert fingerprint_at(https["url"]) == https["fingerprint"]
    for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        checking = ssl.create_default_context(cafile=tmp_path / "site.pem")
        checking.maximum_version = version
        assert Api(https["url"], context=checking).send("GET", "/").status == 200


def test_a_connection_carries_the_calls_of_several_users_as_a_proxys_does(site):
    with site.api("ada").connect() as link:
        for user in ("ada", "bo", "ada"):
            link.sendall(site.api(user).head("GET", "/v1/"))
            assert answer_on(link).json["user"] == user
