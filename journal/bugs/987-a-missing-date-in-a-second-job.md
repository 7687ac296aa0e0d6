# 987: A second job counted missing cftime dates

Subsystem: Reductions, expressions and climate indices

**How it showed.** The dates of the yearly maxima of a `360_day` model were stored as Zarr. A second job counted five dates in a cell that had none, and `idxmin` named an empty cell as the earliest.
The counts were Python objects. `source(gridshift.open(...))` of such dates could end in a traceback.

**Cause.** A missing date of cftime is stored as -2^63, which `cftime_fill_value` declares ([journal 061](../061-the-reduction-registry.md)). The engine wrote that attribute and never read it.
In integers it masks that number anyway, but most models have their times in floats. The attribute also stayed on results that are no dates.

**Fix.** The number is masked in floats with that attribute, and a count or a label drops the attribute. The copy that xarray cannot store is refused.

**Cost.** None.

**Test.** `test_a_second_job_skips_a_missing_cftime_date`.
