"""Input data, right answers and measurements that several benchmarks share."""
