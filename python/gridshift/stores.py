"""The credentials and endpoints of buckets and web servers.

They are kept apart from locations, which are logged and recorded. The engine's processes get them
in an environment variable, and a running cluster never does: its nodes have their own.
"""

from __future__ import annotations

import base64
import contextlib
import functools
import hashlib
import itertools
import json
import os
import re
import shutil
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias
from urllib.parse import parse_qsl, quote, unquote, urlsplit

from gridshift import credential_files
from gridshift.errors import GridshiftError, RequestRefused, StoreFailed
from gridshift.locations import Location, absolute

if TYPE_CHECKING:  # `--regrid` starts without zarr and obstore (journal 2021).
    from zarr.abc.store import Store

    from gridshift.engine.interface import Engine

StorageOptions: TypeAlias = Mapping[str, Any] | None
"""The options of object_store, or the usual ones of fsspec, such as `{"anon": True}`."""

_VARIABLE = "GRIDSHIFT_STORES"
_GIVEN_VARIABLE = "GRIDSHIFT_STORAGE_OPTIONS"
"""Leaves the file of `_VARIABLE` to the engine, which follows any renewal in it."""
_ANONYMOUS = "anonymous@"
_SCHEMES = {"gcs": "gs", "abfs": "az", "abfss": "az"}
_FSSPEC_NAMES = {"key": "access_key_id", "secret": "secret_access_key", "region_name": "region"}
_ENVIRONMENT_PREFIXES = ("AWS_", "GOOGLE_", "AZURE_")
_RETRIES = {"retry_timeout": timedelta(seconds=45)}
"""A request is given 30 s, so one that has no answer is made twice."""
_PROBE_RETRIES = {
    "retry_timeout": timedelta(seconds=14),
    "max_retries": 100,
    "backoff": {"max_backoff": timedelta(seconds=1)},
}

_PLACE_OPTIONS = re.compile(r"endpoint|base_url|account_name|emulator", re.IGNORECASE)
_SIGNATURE_PARAMETERS = re.compile(
    r"x-(amz|goog)-.*|awsaccesskeyid|googleaccessid|key-pair-id|expires|sig|signature",
    re.IGNORECASE,
)
"""The parameters of a query that sign its URL, and so cannot select the data."""
_SIGNED_PARAMETERS = {
    "sig": re.compile(r"s[eiprstv]|s(pr|rt|ip|dd|es|cid|[au]oid)|sk([eotsv]|[ot]id)"),
    "Key-Pair-Id": re.compile("Policy"),
}
"""Parameters that are part of a signature only beside another: Azure's, and CloudFront's."""
_CREDENTIAL_PARAMETERS = re.compile(
    r"(.*[-_])?(auth|authorization|credentials?|password|secret)|.*token|(access|api)[-_]?key",
    re.IGNORECASE,
)
"""Parameters that say who asks. Two of them may still be two files, as the links of shares are."""

_NOTHING_FOUND: dict[str, Any] = {"options": {}, "is_renewable": False}

_given: dict[str, dict[str, str]] = {}
"""The `storage_options` that this process was given, by bucket or by web address."""


class Address(str):
    """A location with the options of the stores that a job on it reads, whatever is given later."""

    stores: Mapping[str, Mapping[str, str]]
    """By bucket or by web address. A store with no options has the environment's."""
    remote: Engine | None = None
    """The cluster whose location this is. None for this machine."""

    @classmethod
    def of(cls, location: str, parts: Iterable[str]) -> Address:
        """`location`, with the stores and the cluster of all `parts`.

        Refuses one name for two stores, and parts that belong to different engines.
        """
        address, stores = cls(location), dict[str, Mapping[str, str]]()
        located = [part for part in parts if part]
        address.remote = _common_remote(located)
        for part in located:
            for owner, options in getattr(part, "stores", {}).items():
                if _may_differ(stores.get(owner, options), options):
                    raise RequestRefused(
                        f"one job cannot use {owner} with two endpoints, two queries or two users\n"
                        "  Give the same storage_options for both, or copy one with to_zarr first."
                    )
                stores[owner] = options or stores.get(owner, {})
        address.stores = stores
        return address

    def check_on_cluster(self) -> None:
        """Refuses a query that selects the data, since a running cluster never gets it."""
        for owner, options in self.stores.items():
            if "query" in _place(options):
                raise RequestRefused(
                    f"the nodes of a running cluster would read {owner} without its query\n"
                    f"  Run with cluster=None, or give the query to all in {_VARIABLE}."
                )


def remote_of(location: object) -> Engine | None:
    """The remote cluster that `location` belongs to, if any."""
    return location.remote if isinstance(location, Address) else None


def _common_remote(locations: Sequence[str]) -> Engine | None:
    for first, second in itertools.pairwise(locations):
        if remote_of(first) != remote_of(second):
            here, there = (
                repr(it) if it else "this machine" for it in map(remote_of, (first, second))
            )
            raise RequestRefused(
                f"one request cannot read {first} on {here} and {second} on {there}\n"
                "  Open both in one place. Or compute the smaller, and use that xarray object."
            )
    return remote_of(locations[0]) if locations else None


def of_source(location: Location, storage_options: StorageOptions = None) -> Address:
    """Like `register`. A source takes over credentials that were given before, but no endpoint."""
    if remote := remote_of(location):
        return remote.locate(location, storage_options)
    url, owner, options = _parse(location, storage_options)
    if options:
        _given[owner] = options
    elif not _place(_given.get(owner, {})):
        options = _given.get(owner, {})
    address = Address(url)
    address.stores = {owner: options} if owner else {}
    return address


def of_job(source: str, dest: str, has_options: bool) -> Address:
    """The registered `dest`, with the stores of a job that writes it from `source`."""
    address, owner = Address(dest), _parse(dest)[1]
    is_shared = owner in getattr(source, "stores", {}) and not has_options
    address.stores = {owner: _given.get(owner, {})} if owner and not is_shared else {}
    return Address.of(dest, [source, address])


def remember(address: Address) -> None:
    """Registers `address` again, with the options that it has for its own store."""
    if not address.remote and (owner := _parse(address)[1]):
        _given.pop(owner, None)
        _given.update({owner: dict(address.stores[owner])} if address.stores[owner] else {})


def register(location: Location, storage_options: StorageOptions = None) -> str:
    """Keeps the options for the store of `location`, and returns that without any secret."""
    url, owner, options = _parse(location, storage_options)
    if options:
        _given[owner] = options
    return url


def without_credentials(location: str, storage_options: StorageOptions) -> str:
    """`location` for a remote cluster. Refuses credentials and endpoints: it has its own."""
    is_path = "://" not in location
    url, _, options = (
        (location, "", storage_options) if is_path else _parse(location, storage_options)
    )
    if options:
        raise RequestRefused(
            f"a remote cluster is sent no storage_options, password or query for {url}\n"
            f"  Its operator can give them to the nodes, in {_VARIABLE}."
        )
    return url


def _parse(location: Location, given: StorageOptions = None) -> tuple[str, str, dict[str, str]]:
    """`location` without any secret, its bucket or web address if it has one, and its options."""
    url, options = absolute(location), _without_none(given)
    if url.lower().startswith(("http://", "https://")):
        url, in_url = _without_secrets(url)
        owner, options = url, in_url | options
    elif "://" not in url or url.startswith(("file://", "synth://")):
        if not options:
            return url, "", {}
        raise RequestRefused(
            f"storage_options are for a bucket or a web server, and {url} is neither"
        )
    else:
        options |= _without_none(options.pop("client_kwargs", None))
        if options.get("token") == "anon":  # As gcsfs spells it.
            options["anon"] = bool(options.pop("token"))
        if not _is_off(options.pop("anon", False)) and f"://{_ANONYMOUS}" not in url:
            url = url.replace("://", f"://{_ANONYMOUS}", 1)
        owner = bucket_of(url)
    texts = {_FSSPEC_NAMES.get(key, key): _text(key, value) for key, value in options.items()}
    return url, owner, texts


def _is_off(switch: object) -> bool:
    """Whether `switch` is false in one of object_store's spellings, or is empty."""
    return str(switch).lower() in ("false", "0", "off", "no", "n", "")


def _without_none(options: StorageOptions) -> dict[str, Any]:
    """As in fsspec, an option that is None counts as not given."""
    return {key: value for key, value in (options or {}).items() if value is not None}


def _place(options: Mapping[str, str]) -> dict[str, Any]:
    """Those `options` that decide which data a location stands for."""
    place: dict[str, Any] = {
        found[0].lower(): value.rstrip("/")
        for key, value in options.items()
        if (found := _PLACE_OPTIONS.search(key))
    }
    query = _unsigned_query(options)
    selecting = [pair for pair in query if not _CREDENTIAL_PARAMETERS.fullmatch(pair[0])]
    return place | ({"query": selecting} if selecting else {})


def _may_differ(one: Mapping[str, str], other: Mapping[str, str]) -> bool:
    """Whether one location may stand for other data under `one` set of options than the `other`."""
    users = [(_unsigned_query(own), own.get("authorization")) for own in (one, other) if own]
    return _place(one) != _place(other) or users[:1] != users[-1:]


def _unsigned_query(options: Mapping[str, str]) -> list[tuple[str, str]]:
    """The parameters of the query in `options`, without its signature."""
    query = parse_qsl(options.get("query", "").removeprefix("?"), keep_blank_values=True)
    signed = [_SIGNED_PARAMETERS[name] for name, _ in query if name in _SIGNED_PARAMETERS]
    patterns = [_SIGNATURE_PARAMETERS, *signed]
    return sorted(
        pair for pair in query if not any(pattern.fullmatch(pair[0]) for pattern in patterns)
    )


def environment(arguments: Iterable[str] = ()) -> dict[str, str] | None:
    """The environment for the engine with these `arguments`. None is this process's own."""
    given = {**_given, **Address.of("", arguments).stores}
    given = {owner: options for owner, options in given.items() if options}
    return os.environ | {_GIVEN_VARIABLE: json.dumps(given)} if given else None


def zarr_store(location: str, read_only: bool = True) -> Store:
    """The store at `location`, with the credentials that the engine would use."""
    from zarr.storage import LocalStore

    if "://" not in location:
        return LocalStore(location, read_only=read_only)
    from gridshift.bucket_store import BucketStore

    given = _given.get(bucket_of(location))
    options, is_own, is_in_file = _options(location, given)
    client = _client(location, options, is_own)
    reopen = functools.partial(_renewed_client, location, given, _identity(options))
    return BucketStore(client, reopen if is_in_file else None, read_only=read_only)


def _renewed_client(location: str, given: Mapping[str, str] | None, identity: str) -> Any:
    """A client with the keys that the files have now. None if those are for another store."""
    options, is_own, is_in_file = _options(location, given)
    is_renewal = is_in_file and _identity(options) == identity
    return _client(location, options, is_own) if is_renewal else None


def _identity(options: Mapping[str, Any]) -> str:
    """A digest of the server that `options` name, and of the variables that chose the user."""
    place = _place({key: str(value) for key, value in options.items()})
    prefixes = (*_ENVIRONMENT_PREFIXES, _VARIABLE)
    variables = {name: text for name, text in os.environ.items() if name.startswith(prefixes)}
    return hashlib.sha256(json.dumps([place, variables], sort_keys=True).encode()).hexdigest()


def remove(location: str) -> None:
    """Deletes all that is under `location`."""
    import obstore.exceptions

    if "://" not in location:
        return shutil.rmtree(location)
    store = _open(location)
    try:
        for listed in store.list():
            store.delete([found["path"] for found in listed])
    except obstore.exceptions.BaseError as error:
        raise OSError(str(error).splitlines()[0]) from None


def answers(location: str) -> bool:
    """False if the bucket of `location` fails or is silent. That is known within 25 s."""
    import obstore.exceptions

    try:
        if "://" in location:
            _open(location, _PROBE_RETRIES, timeout=timedelta(seconds=10)).head("zarr.json")
    except (obstore.exceptions.BaseError, OSError) as error:
        return not isinstance(error, obstore.exceptions.GenericError)
    except GridshiftError as error:  # There are no credentials for it.
        return not isinstance(error, StoreFailed)
    return True


def _open(location: str, retries: Any = _RETRIES, **client_options: Any) -> Any:
    options, is_own, _ = _options(location, _given.get(bucket_of(location)))
    return _client(location, options, is_own, retries, **client_options)


def _options(location: str, given: Mapping[str, str] | None) -> tuple[dict[str, Any], bool, bool]:
    """The options for the bucket of `location`, whether they replace the environment's, and
    whether their credentials can be renewed."""
    bucket = bucket_of(location)
    own = _configured().get(bucket) if given is None else given
    options: dict[str, Any] = {key: it for key, it in (own or {}).items() if key != "redirects"}
    if is_anonymous := f"://{_ANONYMOUS}" in location:
        options["skip_signature"] = True
    found, profile = _NOTHING_FOUND, options.pop("profile", None)
    if bucket.startswith("s3://") and (profile or own is None):
        found = _found_by_engine(bucket, given, is_anonymous)
    account = os.environ.get("AZURE_STORAGE_ACCOUNT_NAME")
    if own is None and account and bucket.startswith("az://") and "@" not in bucket:
        options["account_name"] = account  # Without it obstore panics when zarr prints the store.
    has_entry_in_file = given is None and own is not None and _stores_file() is not None
    is_in_file = has_entry_in_file or found["is_renewable"] or bucket.startswith("gs://")
    return found["options"] | options, own is not None, is_in_file and not is_anonymous


def _found_by_engine(
    bucket: str, given: Mapping[str, str] | None, is_anonymous: bool
) -> dict[str, Any]:
    """What AWS's profiles, roles and containers add to the options of `bucket` (journal 4620)."""
    from gridshift.engine import command, resident

    needs_no_profile = is_anonymous or (given is None and "AWS_ACCESS_KEY_ID" in os.environ)
    if needs_no_profile and command.find_binary() is None:
        return _NOTHING_FOUND
    address = Address(bucket.replace("://", f"://{_ANONYMOUS}") if is_anonymous else bucket)
    address.stores = {bucket: given or {}}
    return resident.call("store-options", address)


def _client(
    location: str,
    options: Mapping[str, Any],
    is_own: bool,
    retries: Any = _RETRIES,
    **client_options: Any,
) -> Any:
    import obstore.store

    url = f"{bucket_of(location)}/{quote(''.join(location.split('/', 3)[3:]))}"
    client: Any = {"allow_http": True, **client_options}
    options = dict(options)
    if certificates := options.pop("proxy_ca_certificate", None):
        client["root_certificate"] = certificates
    with _without_cloud_variables() if is_own else contextlib.nullcontext():
        return obstore.store.from_url(url, client_options=client, retry_config=retries, **options)


def _stores_file() -> Path | None:
    setting = os.environ.get(_VARIABLE, "").strip()
    return Path(setting) if setting and not setting.startswith("{") else None


def _configured() -> dict[str, Mapping[str, str]]:
    file, inline = _stores_file(), os.environ.get(_VARIABLE, "").strip() or "{}"
    try:
        stores = json.loads(credential_files.read_json(file) if file else inline)
    except ValueError:
        raise RequestRefused(f"{_VARIABLE} is neither JSON nor a file of JSON") from None
    return {url if url.startswith("http") else bucket_of(url): it for url, it in stores.items()}


def bucket_of(url: str) -> str:
    """The URL of the bucket that holds `url`, in one spelling."""
    scheme, _, authority = url.split("/")[:3]
    scheme = scheme.removesuffix(":").lower()
    name = authority.removeprefix(_ANONYMOUS).replace(".dfs.core.", ".blob.core.")
    return f"{_SCHEMES.get(scheme, scheme)}://{name}"


def _without_secrets(url: str) -> tuple[str, dict[str, str]]:
    """A web address without its query and its user, and those as options."""
    parts = urlsplit(url)
    try:
        _ = parts.port
    except ValueError:  # A `?` or a slash has cut a password. The engine refuses that unquoted.
        return url, {}
    user, _, host = parts.netloc.rpartition("@")
    options = {"query": parts.query} if parts.query else {}
    if user:
        options["authorization"] = f"Basic {base64.b64encode(unquote(user).encode()).decode()}"
    return parts._replace(netloc=host, query="").geturl(), options


def _text(key: str, value: object) -> str:
    if isinstance(value, Mapping | list | tuple | bytes):
        raise RequestRefused(f"the storage option {key} must be text, a number or a boolean")
    return str(value).lower() if isinstance(value, bool) else str(value)


@contextlib.contextmanager
def _without_cloud_variables() -> Iterator[None]:
    """obstore adds the environment's credentials to any options, whatever their endpoint."""
    names = [name for name in os.environ if name.startswith(_ENVIRONMENT_PREFIXES)]
    hidden = {name: os.environ.pop(name) for name in names}
    try:
        yield
    finally:
        os.environ.update(hidden)
