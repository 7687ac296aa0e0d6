"""Makes the wheel of pure Python from one for Linux: `client_wheel.py WHEEL`.

It is the same wheel without the binary, so both have the same code and the same metadata. pip takes
it only where no other fits, as on macOS and Windows. There it is a client of remote clusters.
See https://packaging.python.org/specifications/binary-distribution-format/.
"""

import base64
import hashlib
import re
import sys
from pathlib import Path
from zipfile import ZipFile

TAG = "py3-none-any"
OF_THE_BINARY = re.compile(r"[^/]+\.(data|libs)/|[^/]+\.dist-info/sboms/")


def make(linux_wheel: Path) -> Path:
    """Writes the client's wheel beside `linux_wheel`, and returns its path."""
    name, version = linux_wheel.name.split("-")[:2]
    wheel = linux_wheel.with_name(f"{name}-{version}-{TAG}.whl")
    tags, record = (f"{name}-{version}.dist-info/{file}" for file in ("WHEEL", "RECORD"))
    with ZipFile(linux_wheel) as whole, ZipFile(wheel, "w") as client:
        kept = [entry for entry in whole.infolist() if not OF_THE_BINARY.match(entry.filename)]
        contents = {entry.filename: whole.read(entry) for entry in kept}
        contents[tags] = f"Wheel-Version: 1.0\nGenerator: {Path(__file__).name}\n".encode()
        contents[tags] += f"Root-Is-Purelib: true\nTag: {TAG}\n".encode()
        lines = [line_of(file, data) for file, data in contents.items() if file != record]
        contents[record] = "".join([*lines, f"{record},,\n"]).encode()
        for entry in kept:
            client.writestr(entry, contents[entry.filename])
    return wheel


def line_of(file: str, data: bytes) -> str:
    """The line of RECORD for one file."""
    digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()
    return f"{file},sha256={digest},{len(data)}\n"


if __name__ == "__main__":
    print(make(Path(sys.argv[1])))
