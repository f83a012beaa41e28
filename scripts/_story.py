"""Writes what a generator has found as a story. tests/stories/README.md says how to record its answers on PostgreSQL."""

from collections.abc import Iterable
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "target/failures"


def write(name: str, statements: Iterable[str]) -> None:
    # In a story, an indented line goes on with the statement before it.
    steps = [statement.strip().removesuffix(";").replace(";\n", ";\n ") + ";\n" for statement in statements]
    path = FOLDER / f"{name}.story"
    FOLDER.mkdir(parents=True, exist_ok=True)
    path.write_text(f"=== {name}\n{''.join(steps)}", "utf-8")
    print(f"-- This is written as a story in {path}", flush=True)
