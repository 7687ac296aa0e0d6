"""Source data for tests, and independent references for the results."""
