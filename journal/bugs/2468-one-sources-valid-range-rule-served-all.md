# 2468: One source's rule for valid ranges served all variables of a NetCDF result

Subsystem: NetCDF results

**Found by** independent testing of the connectors, e19.

**How it showed.** With `valid_range="apply"` on one source, netCDF4 and CDO masked another source's values by their outdated range.

**Cause.** The export asked whether any scan applied its range.

**Fix.** It asks the scan from which each variable comes.

**Test.** `test_each_source_has_its_own_rule_for_valid_ranges`.
