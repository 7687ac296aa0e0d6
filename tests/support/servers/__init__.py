"""Real third-party servers that tests start: S3 and Slurm."""
