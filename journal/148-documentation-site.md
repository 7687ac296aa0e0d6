# 148: The documentation site, and examples that are tests

Subsystem: Code structure, packaging and documents

**Problem.** The pages could not be searched, the Python API had no reference, and a new reader misread the README's first paragraph.

**The tool.** Sphinx with MyST, since xarray and Dask use Sphinx. MkDocs was not tried: its API plugin reads source text, and our reductions
are methods only at run time. The site's root is the repository's, so the Markdown and its links work unchanged in both places.

**Examples are tests.** The tutorial and the recipes are run, and their numbers are compared with xarray's. Both sides of each row
in the tables from xclim and CDO are run. That caught three things that we had written from memory:

- CDO 2.1 has no `timmedian`.
- xclim 1.0's `hot_spell_frequency` differed from `count_runs` in one of 36 cell-years. xclim finds spells before it cuts
  them at New Year, so three hot days from 30 December count in both years. The table has no such row, and the page warns of it.
- The tutorial's warmest month was January 2010, and not December 2009.

**What is not real.** The recipes run on small stand-ins with ERA5's names, and the bucket's URL is replaced by a folder. The tutorial's data
is real, and comes from a package so that it needs no download.
