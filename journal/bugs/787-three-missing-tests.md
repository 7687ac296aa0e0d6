# 787: Tests for three fixes that had none

Subsystem: Tests, simulation and outside checks

- `test_a_secret_that_a_server_echoes_in_its_content_range_is_not_quoted`, for journal 448.
- `test_a_result_is_shared_though_the_coordinator_alone_may_not_change_it`, for journal 542.
- `test_resuming_over_forged_checksums_puts_nothing_in_the_cache`. Since journal 245 a tampered DEST no longer resumed, so nothing showed that one which does resume stays out of the result cache.

All three passed as they were written.
