"""The documentation site, which `make docs` builds with Sphinx.

Its root is the repository's, so that the pages' links work both there and in the site.
"""

import inspect
import shutil
from pathlib import Path

import gridshift
from gridshift.api.registry import reductions

ROOT = Path(__file__).parents[1]
CONTENTS = {
    "Using it": [
        *("docs/tutorial", "docs/command-line", "docs/recipes", "docs/from-xarray-xclim-cdo"),
        *("docs/climatologies", "docs/combining", "docs/regridding", "docs/climate"),
        *("docs/functions", "docs/encoding", "docs/updating", "docs/icechunk", "docs/remote"),
        "docs/limits",
    ],
    "Reference": [
        *("docs/api", "docs/reference", "docs/sources", "docs/results", "docs/guarantees"),
        *("docs/known-issues", "docs/wrong-answers"),
    ],
    "Running a cluster": [
        "docs/deployment",
        "docs/operating",
        "docs/https-api",
        "docs/finding-the-limit",
    ],
    "Measurements": ["docs/speed", "docs/scale"],
    "Inside": ["docs/architecture", "docs/glossary", "docs/extending", "docs/tuning"],
    "The project": ["CHANGELOG", "CONTRIBUTING", "SECURITY"],
}

project = html_title = "Gridshift"
extensions = ["myst_parser", "sphinx.ext.autodoc", "sphinx.ext.napoleon", "sphinx_copybutton"]
root_doc = "README"
include_patterns = ["*.md", "docs/**", "journal/**", "bench/README.md", "tests/README.md"]
exclude_patterns = [".*", "site", "target"]
myst_heading_anchors = 4
# Journal entries are reached by links, and a link to a folder of the code is shown as text.
suppress_warnings = ["toc.not_included", "myst.xref_missing", "misc.highlighting_failure"]
default_role = "code"
autodoc_default_options = {"members": True, "inherited-members": "BaseException, dict"}
autodoc_typehints = "none"
html_theme = "furo"
html_static_path = ["site.css"]
html_css_files = ["site.css"]
html_show_copyright = False
html_favicon = "../crates/cluster/src/dashboard/assets/icon.svg"


def table_of_contents() -> str:
    """The sidebar. A page that `CONTENTS` does not name is put at its end."""
    listed = [page for pages in CONTENTS.values() for page in pages]
    others = sorted({f"docs/{page.stem}" for page in ROOT.glob("docs/*.md")}.difference(listed))
    sections = CONTENTS | {"Inside": [*CONTENTS["Inside"], *others, "journal/README"]}
    return "".join(
        f"\n```{{toctree}}\n:hidden:\n:caption: {caption}\n\n" + "\n".join(pages) + "\n```\n"
        for caption, pages in sections.items()
    )


def api_reference() -> str:
    """An entry for each public name, and for each reduction in the engine's registry."""
    sections = {"Functions": [], "Classes": [], "Reductions": [], "Exceptions": []}
    for name in gridshift.__all__:
        named = getattr(gridshift, name)
        if inspect.ismodule(named):
            sections[f"gridshift.{name}"] = [f".. automodule:: gridshift.{name}"]
        elif not inspect.isclass(named):
            sections["Functions"].append(f".. autofunction:: gridshift.{name}")
        elif issubclass(named, Exception):
            sections["Exceptions"].append(
                f".. autoexception:: gridshift.{name}\n   :show-inheritance:"
            )
        else:
            sections["Classes"].append(f".. autoclass:: gridshift.{name}")
    array = gridshift.source("synth://?years=2000..2000&grid=2x2").t2m
    for name in reductions():
        method = getattr(array, name)
        described = inspect.getdoc(method).replace("\n", "\n   ")
        declared = f"gridshift.DataArray.{name}{inspect.signature(method)}"
        sections["Reductions"].append(f".. py:method:: {declared}\n\n   {described}")
    return "".join(
        f"\n{title}\n{'-' * len(title)}\n\n" + "\n\n".join(entries) + "\n"
        for title, entries in sections.items()
    )


def complete_page(_app, page: str, source: list[str]):
    if page == root_doc:
        source[0] += table_of_contents()
    elif page == "CHANGELOG":
        source[0] += "\n```{toctree}\n:hidden:\n:glob:\n:reversed:\n\ndocs/releases/*\n```\n"
    elif page == "docs/api":
        source[0] += api_reference()
    elif page.startswith("journal/") and page != "journal/README":
        source[0] = f"---\nno-search: true\n---\n{source[0]}"


SIDEBARS: dict[str, str] = {}


def share_sidebar(_app, page: str, _template, context: dict, _doctree):
    """Draws one sidebar for all journal entries in a folder, since drawing one is slow."""
    folder, _, name = page.rpartition("/")
    if folder.startswith("journal") and name != "README":
        draw = context["toctree"]

        def shared(**options) -> str:
            if folder not in SIDEBARS:
                SIDEBARS[folder] = draw(**options)
            return SIDEBARS[folder]

        context["toctree"] = shared


def copy_front_page(app, error):
    if error is None:
        shutil.copy(app.outdir / "README.html", app.outdir / "index.html")


def setup(app):
    app.connect("source-read", complete_page)
    app.connect("html-page-context", share_sidebar, priority=100)  # Before the theme's.
    app.connect("build-finished", copy_front_page)
