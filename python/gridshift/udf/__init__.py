"""User-defined functions, on their way from this process to the nodes' children (journal 1100).

func ─► adapters: xarray's conventions ─► pickling, with preparation ─┬► the plan's `code`
                                                                      ├► trial: types and memory
                                                                      └► edits: changed packages
"""
