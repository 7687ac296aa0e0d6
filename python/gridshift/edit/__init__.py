"""Appending to a store, rewriting a region of it, and adding variables to it (journal 1582)."""
