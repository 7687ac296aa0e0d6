"""The status page in a real browser, the metrics, and the logs.

With SCREENSHOTS=FOLDER, what the browser saw is kept there.
"""

import json
import os
import random
import shlex
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from support import BINARY, MAIN_JOB, gridshift, wait_until
from support.clients.https import HTTPS
from support.clients.page import ask, browser, chromium, get
from support.data.archives import synthetic, weather, write
from support.data.oracle import open_zarr
from support.multi_user import MultiUserCluster

SMALL = synthetic("2019..2020", "30x60")
ENDLESS = synthetic("1700..2200", "300x600")
expect.set_options(timeout=120_000)


@pytest.fixture
def tab(request):
    """A browser's tab, in which a script error or a request to elsewhere fails the test."""
    if not chromium():
        pytest.skip("no chromium on the PATH; install it, or name it in CHROMIUM")
    with browser() as running:
        tab, wrongs = running.new_page(viewport={"width": 1280, "height": 800}), []
        tab.set_default_timeout(120_000)
        tab.on("pageerror", wrongs.append)
        tab.on("dialog", lambda dialog: (wrongs.append(dialog), dialog.dismiss()))
        tab.on("console", lambda line: "Content Security" in line.text and wrongs.append(line))
        tab.on("request", lambda it: urlsplit(it.url).hostname != "127.0.0.1" and wrongs.append(it))
        yield tab
        if folder := os.environ.get("SCREENSHOTS"):
            tab.screenshot(path=Path(folder, f"{request.node.name}.png"), full_page=True)
        assert not wrongs


def others(status) -> list[dict]:
    return [node for node in status["nodes"] if node["id"] != status["coordinator"]]


def test_the_page_follows_jobs_nodes_and_faults(new_cluster, tab, tmp_path):
    cluster = new_cluster(3)
    status = cluster.status()
    tab.goto(status["page"])
    expect(tab.locator("#summary")).to_contain_text("3 nodes")
    expect(tab.locator("#nodes")).to_contain_text("of 512 MiB")

    done = cluster.run(SMALL, tmp_path / "p90.zarr", *MAIN_JOB)
    card = tab.locator(f"#ended #job-{done['job']}")
    expect(card.locator(".strip .committed")).to_have_count(2)
    expect(card.locator("figcaption .clipped")).to_have_text(["2019", "2020"])
    colours = "it => new Set(it.getContext('2d').getImageData(0, 0, 60, 30).data).size"
    assert card.locator("canvas").first.evaluate(colours) > 50
    p90 = open_zarr(tmp_path / "p90.zarr").t2m
    ends = [f"{float(end):.4g}" for end in (p90.min(), p90.max())]
    expect(card.locator(".colour-bar span")).to_have_text(["t2m (K)", *ends])
    expect(card.locator(".limit")).to_contain_text(f"Limited by {done['limit']['description']}")
    expect(card.locator(".limit")).to_contain_text(done["limit"]["advice"])

    job = cluster.submit(ENDLESS, tmp_path / "endless.zarr", *MAIN_JOB, "--user=ada")
    card = tab.locator(f"#running #job-{job}")
    expect(card).to_contain_text("of 501 sub-shuffles")
    expect(card.locator(".strip .waiting").first).to_be_visible()
    expect(tab.locator(".rates b").first).not_to_have_text("0 B/s")

    lost = others(status)[0]
    os.kill(lost["pid"], 9)
    expect(tab.locator("#faults")).to_contain_text(lost["id"])
    expect(tab.locator("#summary")).to_contain_text("2 nodes")


def test_any_node_serves_the_page_even_after_the_coordinator_is_lost(new_cluster, tab):
    cluster = new_cluster(3)
    status = cluster.status()
    page = urlsplit(status["page"])
    tab.goto(page._replace(netloc=others(status)[0]["address"]).geturl())
    expect(tab.locator("#summary")).to_contain_text("3 nodes")
    tab.goto(status["page"])
    expect(tab.locator("#summary")).to_contain_text("3 nodes")

    os.kill(next(node for node in status["nodes"] if node not in others(status))["pid"], 9)
    link = tab.locator("#notice a").first
    expect(link).to_be_visible()
    wait_until(lambda: len(cluster.status()["nodes"]) == 2, "both to follow a successor")
    link.click()
    expect(tab.locator("#summary")).to_contain_text("2 nodes")


def test_any_node_serves_the_page_over_https(new_cluster, tab, tmp_path):
    cluster = new_cluster(1)
    cluster.add(1, HTTPS)
    cluster.run(SMALL, tmp_path / "p90.zarr", *MAIN_JOB)
    trusting = tab.context.browser.new_page(ignore_https_errors=True)
    trusting.goto(page := cluster.status()["page"])
    assert page.startswith("https://")
    expect(trusting.locator("#summary")).to_contain_text("2 nodes")
    expect(trusting.locator("canvas").first).to_be_visible()


def test_the_page_shows_nothing_without_its_key(cluster, tab):
    tab.goto(cluster.status()["page"].split("#")[0] + "#" + "0" * 32)
    expect(tab.locator("#notice")).to_contain_text("no valid key")
    expect(tab.locator("main")).to_be_hidden()


def test_names_from_users_are_never_rendered_as_html(new_cluster, tab, tmp_path):
    markup = "<img src=x onerror=alert(1)>"
    cluster = new_cluster(1)
    source = write(weather().rename(t2m=markup), tmp_path / "era.zarr", {"time": 100})
    cluster.run(source, tmp_path / f"dest{markup}", "--reduce=mean")
    (source / markup / "c/0/0/0").unlink()
    cluster.run(source, tmp_path / "failed", "--reduce=mean", status=1)
    tab.goto(cluster.status()["page"])
    expect(tab.locator(".colour-bar")).to_contain_text(markup)
    expect(tab.locator(".message")).to_contain_text(markup)
    expect(tab.locator("#ended")).to_contain_text(f"dest{markup}")
    expect(tab.locator("main img")).to_have_count(0)


def crowded(view: dict) -> dict:
    """A real view of one node and one job, multiplied to 1,000 nodes and a long queue."""
    draw = random.Random(7)
    nodes = [
        view["nodes"][0]
        | {"id": f"{n:016x}", "host": f"norrvik-{n}", "threads": 32}
        | {"memory_bytes": 64 << 30, "memory_used_bytes": int(draw.betavariate(3, 3) * (64 << 30))}
        | {"scratch_bytes": 2 << 40, "scratch_used_bytes": int(draw.random() * n * (1 << 30))}
        for n in range(1000)
    ]
    job = view["jobs"][0] | {"bytes_planned": 4e14, "bytes_done": 1e14, "wall_s": 1500}
    running = job | {"state": "running", "sub_shuffles": 45, "strip": "c" * 10 + "ffrr" + "." * 31}
    queued = job | {"state": "queued", "waiting_for": "memory and scratch space"}
    jobs = [running] + [queued | {"id": f"{n:016x}", "queue_place": n} for n in range(1, 11)]
    totals, traffic = dict.fromkeys(("read", "sent", "spilled", "written"), 0), []
    for age in range(599, -1, -1):
        rates = zip(totals.items(), (9e10, 2e10, 8e9, 1e8), strict=True)
        totals = {flow: total + rate * draw.uniform(0.8, 1) for (flow, total), rate in rates}
        traffic.append([age, totals])
    faults = [[60 * (50 - n), f"node {n:016x} fell silent"] for n in range(50)]
    return view | dict(nodes=nodes, jobs=jobs, queued=1500, traffic=traffic, faults=faults)


def test_a_thousand_nodes_fit_on_one_screen(new_cluster, tab, tmp_path):
    cluster = new_cluster(1)
    cluster.run(SMALL, tmp_path / "p90.zarr", *MAIN_JOB)
    page = cluster.status()["page"]
    wait_until(lambda: (ask(page, "/status") or {}).get("jobs"), "the page to have the job")
    view = crowded(ask(page, "/status"))
    tab.route("**/status", lambda route: route.fulfill(json=view))
    tab.goto(page)
    expect(tab.locator("#summary")).to_contain_text("1,000 nodes")
    expect(tab.locator("#nodes .cells i")).to_have_count(2000)
    expect(tab.locator("#nodes")).to_be_in_viewport(ratio=1)
    assert tab.locator("#nodes .cells i").first.bounding_box()["width"] >= 5
    fullest = max(view["nodes"], key=lambda node: node["memory_used_bytes"])
    expect(tab.locator("div.node").first).to_contain_text(fullest["host"])
    expect(tab.locator("#queue")).to_contain_text("waits for memory and scratch space")
    expect(tab.locator("#queue")).to_contain_text("and 1,490 more")
    assert tab.evaluate("document.documentElement.scrollWidth") <= 1280


@pytest.mark.parametrize(
    ("request_", "labels", "cells"),
    [
        (
            "--by=year --reduce=quantile:0.1,0.9 --chunks=lat=7,lon=50",
            ["2019", "2020", "2021"],
            lambda dest, n: open_zarr(dest).t2m[0, n],
        ),
        (
            "--sel=time=2020-01..2020-02 --by=month --reduce=max --chunks=time=year",
            ["2020-01", "2020-02"],
            lambda dest, n: open_zarr(dest).t2m[n],
        ),
        ("--reduce=count", [""], lambda dest, _: open_zarr(dest).t2m),
        (
            "--sel=time=2019-07..2020 --chunks=time=year,lat=8,lon=100",
            ["2019-07-01", "2020-01-01"],
            lambda dest, n: open_zarr(dest, group=f"{2019 + n}").t2m[0],
        ),
        ("--reduce=mean --over=lat", [], None),
    ],
)
def test_a_map_is_its_period_decimated_with_north_up(cluster, tmp_path, request_, labels, cells):
    northwards = weather(grid=(20, 240)).sortby("lat")
    packing = dict(dtype="i2", scale_factor=0.01, add_offset=280, _FillValue=-32768)
    source = write(northwards, tmp_path / "era.zarr", {"time": 1}, **packing)
    job = cluster.run(source, tmp_path / "out.zarr", *request_.split())["job"]
    page = cluster.status()["page"]
    assert [found["label"][:10] for found in ask(page, f"/maps/{job}")] == labels
    for number in range(len(labels)):
        found = ask(page, f"/maps/{job}/{number}")
        expected = cells(tmp_path / "out.zarr", number).values[1::2, 1::2][::-1]
        values = np.array(found["values"], float).reshape(-1, found["columns"])
        np.testing.assert_allclose(values, expected, rtol=1e-6)


def test_a_period_that_is_not_committed_has_no_map(new_cluster, tmp_path):
    cluster = new_cluster(1)
    source = write(weather(731), tmp_path / "era.zarr", {"time": 1})
    (source / "t2m/c/730/0/0").unlink()
    cluster.run(source, tmp_path / "p90.zarr", *MAIN_JOB, "--sel=time=2020", status=1)
    status = cluster.status()
    assert ask(status["page"], f"/maps/{status['jobs'][0]['id']}") == []


def test_up_run_and_status_print_the_pages_address(tmp_path):
    def says(*command, is_terminal=True) -> str:
        command = [str(word) for word in (BINARY, *command)]
        if is_terminal:
            command = ["script", "--quiet", "--return", "-c", shlex.join(command), os.devnull]
        done = subprocess.run(command, input="", capture_output=True, text=True, check=True)
        return done.stdout + done.stderr

    cluster, small = tmp_path / "cluster", ("--memory=256MiB", f"--scratch={tmp_path}")
    up = says("up", cluster, "--nodes=1", *small, is_terminal=False)
    try:
        page = gridshift("status", cluster)["page"]
        assert page in up
        assert page in says("status", cluster)
        assert page in says("run", SMALL, tmp_path / "a", "--cluster", cluster, *MAIN_JOB)
        logged = ("run", SMALL, tmp_path / "c", "--cluster", cluster, *MAIN_JOB)
        assert page.partition("#")[2] not in says(*logged, is_terminal=False)
    finally:
        gridshift("down", cluster)
    assert "status page: http://" in says("run", SMALL, tmp_path / "b", *MAIN_JOB, *small)


def metrics(address: str, key=None) -> dict:
    families = text_string_to_metric_families(get(address, "/metrics", key)[1])
    samples = (sample for family in families for sample in family.samples)
    return {" ".join([it.name, *it.labels.values()]): it.value for it in samples}


def test_metrics_count_what_was_done_in_a_fixed_set_of_series(new_cluster, tmp_path):
    cluster = new_cluster(2)
    status = cluster.status()
    address = urlsplit(status["page"]).netloc
    wait_until(lambda: metrics(address).get("gridshift_nodes") == 2, "both nodes to count")
    before = metrics(address)
    done = cluster.run(SMALL, tmp_path / "p90.zarr", *MAIN_JOB, "--user=ada")
    wait_until(lambda: metrics(address)["gridshift_jobs_ended_total committed"], "the job to count")
    after = metrics(address)
    assert after.keys() == before.keys()
    assert after["gridshift_jobs_ended_total committed"] == 1
    assert after["gridshift_read_bytes_total"] == done["bytes_read"]
    for activity, seconds in done["time_s"].items():
        assert after[f"gridshift_job_seconds_total {activity}"] == seconds
        assert after[f"gridshift_jobs_limited {activity}"] == 0
    assert after["gridshift_memory_budget_bytes"] == 2 * 512 * 2**20
    other = metrics(others(status)[0]["address"])
    assert other["gridshift_node_coordinates"] == 0
    assert other["gridshift_node_memory_budget_bytes"] == 512 * 2**20


def test_the_operator_sees_every_share_and_users_only_their_own(new_cluster, tab, tmp_path):
    site = MultiUserCluster(new_cluster(2), tmp_path)
    site.run("ada", site.era, site.ada / "mean.zarr")
    site.run("bo", site.era, site.bo / "max.zarr", "--reduce=max")
    operators, adas = (
        site.cluster.status()["page"],
        site.command("ada", "status", site.folder)["page"],
    )
    wait_until(lambda: len(ask(operators, "/status")["users"]) == 2, "both users to be sampled")

    def named_in_metrics(key) -> set:
        series = (name.split() for name in metrics(urlsplit(operators).netloc, key))
        return {labels[0] for name, *labels in series if name.startswith("gridshift_user_")}

    assert named_in_metrics(None) == named_in_metrics("0" * 32) == set()
    for page, users in [(operators, {"ada", "bo"}), (adas, {"ada"})]:
        assert named_in_metrics(urlsplit(page).fragment) == users
        assert {share["user"] for share in ask(page, "/status")["users"]} == users
    tab.goto(adas)
    expect(tab.locator("#users b")).to_have_text(["ada"])
    site.command("ada", "plan", site.secret, f"--cluster={site.folder}", status=2)


def test_a_job_is_logged_in_a_few_lines_of_json(new_cluster, tmp_path):
    cluster = new_cluster(3, env={"GRIDSHIFT_LOG_FORMAT": "json"})
    dest = tmp_path / "p90.zarr"
    job = cluster.run(synthetic("1980..2024", "6x8"), dest, *MAIN_JOB, "--user=ada")["job"]
    logs = [log.read_text().splitlines() for log in cluster.home.glob("node*.log")]
    events = [json.loads(line)["fields"] for log in logs for line in log]
    began, ended = (event for event in events if event.get("job") == job)
    assert (began["event"], ended["event"]) == ("job_accepted", "job_ended")
    assert (began["user"], began["dest"], began["sub_shuffles"]) == ("ada", str(dest), 45)
    assert (ended["user"], ended["state"]) == ("ada", "Committed")
    assert len(events) < 20, "nothing is logged for each sub-shuffle"


def test_the_page_has_data_as_soon_as_there_is_a_link_to_it(new_cluster):
    assert ask(new_cluster(1).status()["page"], "/status") is not None
