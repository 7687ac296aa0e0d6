"""One job at a time, on one machine."""
