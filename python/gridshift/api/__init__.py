"""The xarray-like API. It builds a logical plan, and reads no data."""
