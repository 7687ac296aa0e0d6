"""What the store did while each request waited."""

import numpy as np

from bench.sharing.session import Response, Session


class StoreLog:
    """Each chunk that the store has served: when, its variable and day, and how long it took."""

    def __init__(self, session: Session, two_year_responses: list[Response]):
        served = session.ask_store(f"served/{session.source_name}")
        self._at, self._variable, self._day, self._took_s = map(np.array, zip(*served, strict=True))
        self._is_awaited = np.any([self._awaited_by(each) for each in two_year_responses], axis=0)

    def _during(self, response: Response) -> np.ndarray:
        return (response.began <= self._at) & (self._at <= response.ended)

    def _awaited_by(self, response: Response) -> np.ndarray:
        request = response.request
        periods = [days for _, days in request.periods()]
        is_input = (periods[0].start <= self._day) & (self._day < periods[-1].stop)
        return self._during(response) & is_input & (self._variable == request.variable)

    def seconds_for(self, response: Response) -> dict[str, float]:
        """Divides the wait by whom the store served: it, other two-year requests, or long jobs."""
        during, own = self._during(response), self._awaited_by(response)
        parts = {
            "own": own,
            "others": during & self._is_awaited & ~own,
            "long": during & ~self._is_awaited,
        }
        seconds = {name: float(self._took_s[part].sum()) for name, part in parts.items()}
        return seconds | {"idle": max(0, response.wait_s - sum(seconds.values()))}
