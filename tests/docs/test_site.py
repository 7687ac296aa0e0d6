"""The site that `make docs` builds, in a real browser. SCREENSHOTS=FOLDER keeps what that saw."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from playwright.sync_api import expect

import gridshift
from support import ROOT
from support.clients.page import browser, chromium


def test_the_site_has_every_page_a_search_and_the_whole_api(tmp_path):
    if not chromium():
        pytest.skip("no chromium on the PATH; install it, or name it in CHROMIUM")
    build = [sys.executable, "-m", "sphinx", "--quiet", "--conf-dir=docs", ".", tmp_path]
    warnings = subprocess.run(build, cwd=ROOT, check=True, capture_output=True, text=True).stderr
    assert [
        line for line in warnings.splitlines() if re.search("ERROR|not_readable|autodoc", line)
    ] == []

    api = (tmp_path / "docs/api.html").read_text()
    names = [name for name in gridshift.__all__ if name != "climate"]
    names += [f"climate.{name}" for name in gridshift.climate.__all__]
    names += ["DataArray.quantile", "DataArray.to_netcdf", "Client.jobs"]
    assert [name for name in names if f'id="gridshift.{name}"' not in api] == []

    with browser() as running:
        tab = running.new_page(viewport={"width": 1400, "height": 1000})
        tab.set_default_timeout(120_000)
        tab.goto((tmp_path / "index.html").as_uri())
        sidebar = tab.locator(".sidebar-tree a").evaluate_all("all => all.map(link => link.href)")
        listed = {Path(link).stem for link in sidebar}
        assert {page.stem for page in ROOT.glob("docs/**/*.md")} <= listed
        assert tab.evaluate("[...document.images].every(image => image.naturalWidth > 0)")
        tab.fill("input.sidebar-search", "heat index")
        tab.press("input.sidebar-search", "Enter")
        best = tab.locator("ul.search a").first
        expect(best).to_have_attribute("href", re.compile("recipes"), timeout=120_000)
        if folder := os.environ.get("SCREENSHOTS"):
            tab.screenshot(path=Path(folder, "search.png"))
