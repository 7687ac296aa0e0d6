# 2374: Sound joins were refused for false reasons

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d22.

**How it showed.** `combine_first` and `reindex` refused stations with names, and Datasets with no variable in common.

**Cause.** A gap among text is NaN, which no plan can hold. `fillna` needed a shared variable.

**Fix.** Such a gap is sent as empty text, and `compute` restores NaN. `fillna` leaves such a Dataset as it is.

**Test.** `test_stations_with_names_can_have_gaps` in `tests/api/test_label_types.py`.
