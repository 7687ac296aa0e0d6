"""User-defined functions, on their way from this process to the nodes' children (journal 1100).

func ─► adapters, blocks: xarray's conventions ─► pickling, with preparation
                                                    ├► the plan's `code`
                                                    ├► trial, on stand_ins: results and memory
                                                    └► edits: changed packages
"""
