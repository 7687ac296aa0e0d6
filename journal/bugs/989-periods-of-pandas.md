# 989: `sel` by a pandas `Period` took the wrong span

Subsystem: Selections, labels and coordinates

Status: partly superseded by [993](993-a-period-of-six-hours.md)

**How it showed.** `sel(time=pd.Period("2020", "Y-JUN"))` took January to December, and a period of three months took one. xarray takes no `Period`.

**Cause.** A label travels as its text, which does not show the length of such a period.

**Fix.** A period is refused unless its text has its frequency. An hour is written without minutes.

**Cost.** None.

**Test.** `test_a_period_of_pandas_selects_its_own_span_or_is_refused`.
