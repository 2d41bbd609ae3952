#!/usr/bin/env python3
"""Prints the documents or dictionary entries under a directory as KEY<tab>TEXT, for a tenant to load.

Usage: convert.py documents|dictionaries DIRECTORY
"""

import base64
import gzip
import html
import re
import sys
from collections.abc import Iterator
from pathlib import Path


def read_documents(directory: Path) -> Iterator[tuple[str, str]]:
    """Yields the relative path and the text of each HTML file."""
    for path in directory.rglob("*.html"):
        if path.is_file():
            markup = path.read_text(errors="replace")
            text = re.sub(r"(?s)<(script|style).*?</\1>|<[^>]*>", " ", markup)
            yield str(path.relative_to(directory)), html.unescape(text)


def decode_number(digits: str) -> int:
    """Decodes a base-64 number of a dictd index."""
    return int.from_bytes(base64.b64decode(digits.rjust(8, "A")), "big")


def read_dictionaries(directory: Path) -> Iterator[tuple[str, str]]:
    """Yields one headword and the text of each entry of the dictd databases."""
    for path in directory.glob("*.index"):
        body = gzip.decompress(path.with_suffix(".dict.dz").read_bytes())
        lines = path.read_text(errors="replace").rstrip("\n").split("\n")
        rows = (line.split("\t") for line in lines)
        headwords = {(row[1], row[2]): row[0] for row in rows}
        for (offset, length), headword in headwords.items():
            start = decode_number(offset)
            entry = body[start : start + decode_number(length)]
            yield headword[:100] or "-", entry.decode(errors="replace")


def main() -> None:
    kind, directory = sys.argv[1:]
    readers = {"documents": read_documents, "dictionaries": read_dictionaries}
    for key, text in readers[kind](Path(directory)):
        line = key + "\t" + " ".join(text.split())
        # PostgreSQL's COPY treats a backslash as an escape, and refuses NUL.
        print(line.replace("\\", "/").replace("\0", ""))


if __name__ == "__main__":
    main()
