#!/usr/bin/env python3
"""Checks that every relative link in the Markdown files under a directory leads to a file or a heading under it."""

import argparse
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
RELATIVE_LINK_PATTERN = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]*))?\)")
HEADING_PATTERN = re.compile(r"^#+ +(.*)", re.MULTILINE)


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text(encoding="utf-8"))


def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of the file."""
    counts = Counter(
        re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        for heading in HEADING_PATTERN.findall(read_prose(path))
    )
    repeats = {f"{name}-{index}" for name in counts for index in range(1, counts[name])}
    return counts.keys() | repeats


def find_broken_links(root: Path, page: Path) -> Iterator[str]:
    for relative_path, anchor in RELATIVE_LINK_PATTERN.findall(read_prose(page)):
        target = (page.parent / relative_path).resolve() if relative_path else page
        if not (target.exists() and target.is_relative_to(root)):
            yield f"{relative_path} is not among the installed files"
        elif anchor and anchor not in list_anchors(target):
            yield f"{target.name} has no heading #{anchor}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    root = parser.parse_args().directory.resolve()
    pages = sorted(root.rglob("*.md"))
    if not pages:
        parser.error(f"{root} contains no Markdown file")
    errors = [
        f"{page.relative_to(root)}: {error}"
        for page in pages
        for error in find_broken_links(root, page)
    ]
    print(*errors, f"broken links: {len(errors)}", sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
