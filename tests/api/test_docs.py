"""The examples in the documentation run, its links lead somewhere, and the reference is whole."""

import re
import runpy
import subprocess

import pytest

from support import BINARY, ROOT, gridshift
from support.pages import check_page, follow

REFERENCE = (ROOT / "docs/reference.md").read_text()
LINK = re.compile(r"\[([^]]*)\]\((?!https?:)([^)#]*)#?([^)]*)\)")
HIDDEN_OPTIONS = {"--sink", "--no-cutoffs", "--no-reuse"}


def help_of(*command) -> str:
    return subprocess.check_output([BINARY, *command, "--help"], text=True)


@pytest.mark.parametrize(
    "page",
    [
        "command-line",
        "climatologies",
        "combining",
        "climate",
        "from-xarray-xclim-cdo",
        "functions",
        "regridding",
        "reference",
    ],
)
def test_a_page_can_be_followed(tmp_path, page):
    check_page((ROOT / f"docs/{page}.md").read_text(), tmp_path)


def broken_links(page) -> list[str]:
    """The page's links to a missing file or heading, or to code that lacks the linked name."""
    broken = []
    for text, path, anchor in LINK.findall(page.read_text()):
        target = page.parent / path if path else page
        name = re.fullmatch(r"`(?:\w+::)?([A-Za-z_]+)`", text)
        if not target.exists():
            is_found = False
        elif anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text(), re.M)
            is_found = anchor in [
                re.sub(r"[^\w -]", "", it).lower().replace(" ", "-") for it in headings
            ]
        elif name and target.suffix == ".rs" and target.stem not in ("lib", "main"):
            is_found = bool(re.search(rf"(struct|enum|trait|fn) {name[1]}\b", target.read_text()))
        else:
            is_found = True
        if not is_found:
            broken.append(f"{page.name}: [{text}]({path}#{anchor})")
    return broken


def test_every_link_leads_to_what_it_names():
    pages = [*ROOT.glob("*.md"), *(ROOT / "docs").rglob("*.md")]

    assert [link for page in pages for link in broken_links(page)] == []


def test_the_journal_lists_every_entry():
    index = runpy.run_path(ROOT / "journal/index.py")
    for folder in (ROOT / "journal", ROOT / "journal/bugs"):
        assert (folder / "README.md").read_text() == index["page"](folder), "run journal/index.py"


def test_the_changelog_and_the_citation_have_this_version():
    version = subprocess.check_output([BINARY, "--version"], text=True).split()[1]

    assert f"\n## {version}\n" in (ROOT / "CHANGELOG.md").read_text()
    assert f"\nversion: {version}\n" in (ROOT / "CITATION.cff").read_text()


def test_the_reference_has_every_command_and_option_and_no_other():
    commands = set(re.findall(r"^  ([a-z]+)  ", help_of(), re.M)) - {"help"}
    helps = "".join(map(help_of, commands))
    options = set(re.findall(r"^(?:  -\w, | {6})(--[a-z-]+)", helps, re.M))

    assert "run" in commands
    assert {command for command in commands if not re.search(f"`{command}[ `]", REFERENCE)} == set()
    assert set(re.findall(r"--[a-z][a-z-]+", REFERENCE)) == options | HIDDEN_OPTIONS


def test_the_help_of_run_starts_with_examples_that_work_and_hides_the_benchmark_switches(tmp_path):
    text = help_of("run")
    examples = re.findall(r"^    (gridshift run .*)", text.partition("Arguments:")[0], re.M)
    prepare = """
gridshift synth era.zarr --years 2019..2020 --grid 2x3 --chunks time=1000
mkdir era5 && gridshift run era.zarr 'era5/{year}.nc'
"""
    follow([("sh", prepare + "\n".join(examples), "")], tmp_path)

    assert len(examples) == 3
    assert text.index("--reduce <") < text.index("--cluster <") < text.index("--memory <")
    assert [option for option in HIDDEN_OPTIONS if option in text] == []


def test_the_reference_has_every_field(cluster, tmp_path):
    source, dest = "synth://?years=2019..2019&grid=2x2", tmp_path / "out.zarr"
    status = cluster.status()
    answers = [gridshift("plan", source), cluster.run(source, dest, "--reduce=max")]
    answers += [gridshift("verify", dest), status, status["nodes"][0]]

    assert [field for it in answers for field in it if f"`{field}`" not in REFERENCE] == []
