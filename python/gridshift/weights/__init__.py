"""Sparse weights, worked out from coordinates, masks or files. Nothing here reads a lazy array."""
