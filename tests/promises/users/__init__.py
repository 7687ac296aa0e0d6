"""The simulated users, the operator, and the requests that they send."""
