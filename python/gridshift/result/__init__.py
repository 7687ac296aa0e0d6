"""Opens what a job wrote, lazily and in the form that xarray would have given it."""
