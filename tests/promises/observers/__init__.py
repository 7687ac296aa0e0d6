"""Observers that record the cluster's status, its nodes' resource use, and the contents of DEST."""
