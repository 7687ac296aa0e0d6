"""User-defined functions, on their way from this process to the nodes' children (journal 142).

func ─► adapters: xarray's conventions ─► pickling ─┬► the plan's `code`
                                                    ├► comparison: settings that only a call shows
                                                    └► trial: types, and memory
"""
