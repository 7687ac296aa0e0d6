"""The address under which the engine reads an Icechunk store, session or repository."""

import re
from typing import Any

from gridshift.errors import RequestRefused
from gridshift.stores import register

_STORAGE_FIELDS = re.compile(r"^(\w+): (.*)$", re.MULTILINE)


def is_icechunk(candidate: object) -> bool:
    return type(candidate).__module__.partition(".")[0] == "icechunk"


def address(source: Any) -> str:
    """`REPOSITORY/@SNAPSHOT`. A repository stands for its main branch. No credentials are taken."""
    if hasattr(source, "readonly_session"):
        fields = dict(_STORAGE_FIELDS.findall(repr(source.storage)))
        return f"{_repository(fields)}/@{source.lookup_branch('main')}"
    session = getattr(source, "session", source)
    if not hasattr(session, "snapshot_id"):
        raise RequestRefused("give an Icechunk store, session or repository")
    if session.has_uncommitted_changes:
        raise RequestRefused("the Icechunk session has changes that are not committed")
    return f"{_repository(_session_fields(session))}/@{session.snapshot_id}"


def _session_fields(session: Any) -> dict[str, str]:
    """A session does not show its storage, but its pickled state, in MessagePack, names it.

    A mistake here cannot give a wrong answer: no other repository has the snapshot's random id.
    """
    state = session._session.as_bytes()
    fields: dict[str, str] = {}
    names = rb"(type|object_store_provider_type|path|bucket|prefix|account|container|url)"
    text = rb"([\xa0-\xbf]|\xd9.|\xda..)"
    for found in re.finditer(rb"[\xa0-\xbf]" + names + text, state, re.DOTALL):
        length = int.from_bytes(found[2][1:]) if found[2][1:] else found[2][0] - 0xA0
        fields.setdefault(found[1].decode(), state[found.end() :][:length].decode(errors="replace"))
    fields["type"] = fields.get("object_store_provider_type", fields.get("type", ""))
    return fields | ({"anonymous": "True"} if b"\xa9anonymous" in state else {})


def _repository(fields: dict[str, str]) -> str:
    kind, prefix = fields.get("type", "").lower(), fields.get("prefix", "").strip("/")
    user = "anonymous@" if fields.get("anonymous") == "True" else ""
    if kind.startswith("local"):
        return register(fields["path"])
    if kind.startswith("http"):
        return register(fields["url"]).rstrip("/")
    if kind.startswith("azure"):
        return f"az://{user}{fields['container']}/{prefix}".rstrip("/")
    if kind.startswith(("s3", "gcs")):
        return f"{'s3' if kind[0] == 's' else 'gs'}://{user}{fields['bucket']}/{prefix}".rstrip("/")
    raise RequestRefused(
        "nodes cannot reach this Icechunk storage\n  "
        "Keep the repository in a folder, in S3, GCS or Azure, or on a web server."
    )
