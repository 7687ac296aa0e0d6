"""Runs jobs and reads their results through the HTTPS API."""

import base64
from urllib.parse import urlencode

from support import gridshift
from support.clients.https import Answer, Api, answer_on
from support.multi_user import MEAN, MultiUserCluster


def attached(opened: dict) -> dict[str, bytes]:
    """The files that have come with the answer to `open`."""
    return {key: base64.b64decode(text) for key, text in opened["files"].items()}


class Results(Api):
    """One user's calls, to any node that lives."""

    def __init__(self, site: MultiUserCluster, user="ada"):
        super().__init__(site.https(), site.tokens[user])
        self._era = site.era

    def run(self, *request, source=None, **fields) -> dict:
        """Submits a `request` that is written as the command's options."""
        plan = gridshift("plan", self._era, *(request or MEAN))["logical_plan"]
        return self.submit(source=source or self._era, plan=plan, **fields)

    def end_of(self, job: str) -> dict:
        """The final status of `job`, also across a failover."""
        while True:
            answer = self.send("GET", f"/v1/jobs/{job}?wait=5")
            assert answer.status in (200, 503), answer.body
            if answer.status == 200 and answer.json["state"] not in ("queued", "running"):
                return answer.json

    def post(self, route: str, dest, status=200, **fields) -> dict:
        return self.call("POST", f"/v1/results/{route}", {"dest": str(dest), **fields}, status)

    def open(self, dest, status=200, **fields) -> dict:
        return self.post("open", dest, status, **fields)

    def ask_for_file(self, link, dest, version: str, key: str, *headers: str) -> None:
        parameters = urlencode({"dest": dest, "version": version, "key": key})
        link.sendall(self.head("GET", f"/v1/results/file?{parameters}", 0, *headers))

    def file(self, dest, version: str, key: str, *headers: str) -> Answer:
        with self.connect() as link:
            self.ask_for_file(link, dest, version, key, *headers)
            return answer_on(link)

    def download(self, dest, **fields) -> dict[str, bytes]:
        """Every file of a result, each by a call of its own."""
        opened = self.open(dest, partial=True, **fields)
        answers = {key: self.file(dest, opened["version"], key) for key in opened["present"]}
        assert {answer.status for answer in answers.values()} == {200}
        return {key: answer.body for key, answer in answers.items()}
