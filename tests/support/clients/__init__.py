"""Clients other than the binary: a browser, and a raw connection to a node."""
