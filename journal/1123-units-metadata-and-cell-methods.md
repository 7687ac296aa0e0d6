# 1123: `units_metadata`, and the cell method of a quantile

Subsystem: Reductions, expressions and climate indices

**How it showed.** A standard deviation kept `units_metadata: "temperature: on_scale"`, so a reader that converts it to Celsius subtracts 273.15. Counts kept it too, where CF forbids it.
`quantile`, `covariance` and `correlation` are not among the cell methods of CF's appendix E, so checkers reject them.

**Choice.** `units_metadata` goes wherever `units` go. A spread, a slope or a `diff` of a temperature is a `difference`. What has other units, or none, has no `units_metadata`.

CF has no method for a quantile (cf-conventions issue 342) or a covariance (discuss issue 269), and the syntax needs one. Leaving the entry out would lose which dimension was reduced,
and Python reads it to compare sums with a stored quantile of sums. `median` with a comment would be read as a median. So it is `time: point (comment: quantile, linear method)`,
as `idxmax` and `slope` already were. Python recognises the earlier spelling too, since stored results have it.
