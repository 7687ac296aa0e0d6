"""Everyday requests for every operator, each beside its fastest peer."""
