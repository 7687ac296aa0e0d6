# 481: Dates in `--sel` were misread

Subsystem: Selections, labels and coordinates

**How it showed.** `2019-01-01-06` selected 24 hours (j02). `1/2/19..` began in the year 1 (j05), and `..200012` ended in the year 200012 (c12), so neither cut anything. So did `1-2-19` and `2019010106`.

**Cause.** The parser took a zone after a bare date, and any run of up to six digits for a year. An end beyond the labels is no error in a range, so nothing noticed.

**Fix.** An offset needs a clock. A year of one or two digits before a month needs times in the first century. Six digits are a year and a month, unless the times reach such years; where xarray would use pandas, which reads them as YYMMDD, they are refused. Longer runs than eight are refused.

**Test.** `bad_requests_say_what_to_change`, `six_digits_are_a_month_and_short_years_are_years_where_there_are_such`.
