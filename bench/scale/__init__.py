"""Many nodes, and lost ones."""
