"""A profile in AWS's shared files, which obstore does not read.

The engine reads it in the same way, and refuses what neither supports:
see `crates/storage/src/remote/credentials/aws_profile.rs`.
"""

from __future__ import annotations

import configparser
import os
from collections.abc import Mapping
from pathlib import Path

from gridshift import credential_files
from gridshift.errors import RequestRefused

_PLACE = ("region", "endpoint")
_KEYS = ("access_key_id", "secret_access_key", "session_token")
_CREDENTIALS = ("access_key_id", "web_identity_token_file", "skip_signature")


def is_off(switch: object) -> bool:
    """Whether `switch` is false in one of object_store's spellings, or is empty."""
    return str(switch).lower() in ("false", "0", "off", "no", "n", "")


def options_of(name: str | None, given: Mapping[str, object]) -> dict[str, str]:
    """What the profile `name` has and the `given` options lack. No keys, if those have any."""
    names = [key.lower() for key, value in given.items() if not is_off(value)]
    stated = " ".join(name for name in names if "metadata" not in name)
    keys = () if any(part in stated for part in _CREDENTIALS) else _KEYS
    own = name or "default"
    config = _read("AWS_CONFIG_FILE", "config")
    sections = [(config, "default")] * (own == "default") + [(config, f"profile {own}")]
    sections.append((_read("AWS_SHARED_CREDENTIALS_FILE", "credentials"), own))
    found = [file[title] for file, title in sections if title in file]
    if keys and name and not found:
        raise RequestRefused(f"there is no AWS profile {name!r}")
    profile = {
        key.removeprefix("aws_").removesuffix("_url"): value
        for section in found
        for key, value in section.items()
    }
    return {key: profile[key] for key in _PLACE + keys if key in profile and key not in stated}


def _read(variable: str, name: str) -> configparser.RawConfigParser:
    path, file = (
        os.environ.get(variable, f"~/.aws/{name}"),
        configparser.RawConfigParser(strict=False),
    )
    try:
        file.read_string(credential_files.read_ini(Path(os.path.expanduser(path))))
    except configparser.Error:  # Its message may quote a secret.
        raise RequestRefused(f"{path} is malformed") from None
    return file
