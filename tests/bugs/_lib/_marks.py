"""What a reproduction's file says about itself: its class, its summary, whether its bug is open, and whether it is slow."""
import ast
import re
import sys
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
WORST_FIRST = ("S1", "S3", "S2", "S4", "S5")
TAKES_LONG, JUDGES_A_TIME, TAKES_GIGABYTES, DEPENDS_ON_A_RACE = REASONS = ("takes long", "judges a time", "takes gigabytes", "depends on a race")


class Reproduction:
    def __init__(self, path):
        source = path.read_text(encoding="utf-8")
        self.path, self.name = path, f"{path.parent.name}/{path.stem}"
        # The summary runs to the first line that ends a sentence.
        opening = re.match(r"(S[1-5]): (.*?)(?:(?<=\.)\n|\n\n|\Z)", ast.get_docstring(ast.parse(source, path)) or "", re.DOTALL)
        if not opening:
            sys.exit(f"{path}: its docstring must begin with a class, such as `S2: `")
        self.severity, self.summary = opening[1], " ".join(opening[2].split())
        self.is_open = re.search(r"^# Expected to fail", source, re.MULTILINE) is not None
        self.least_postgres = max(map(int, re.findall(r"newer_postgres\((\d+)\)", source)), default=0)
        # The variables that name the binaries of the older releases that it runs.
        self.old_binaries = set(re.findall(r"LEDGERLINE_(?:0_4_[01]|PREVIOUS)\b", source))
        if re.search(r"^(from|import) _upgrade\b", source, re.MULTILINE):
            self.old_binaries.add("LEDGERLINE_PREVIOUS")
        self.slow_because = [reason for line in re.findall(r"^# Slow set: (.*?)\.?$", source, re.MULTILINE) for reason in line.split(", ")]
        if not set(self.slow_because) <= set(REASONS):
            sys.exit(f"{path}: after `# Slow set: ` come only these, parted by commas: {', '.join(REASONS)}")


class MarkedStory:
    """A step of a story that has a variant `--[bug]>`, and the comment with a class that is last before it."""

    def __init__(self, path, story, severity, summary):
        self.path, self.name, self.severity, self.summary = path, f"{path.parent.name}/{story}", severity, summary


def marked_stories():
    found = []
    for path in sorted((HOME.parent / "stories").glob("*/*.story")):
        for part in re.split(r"^(?==== |-- S[1-5]: )", path.read_text(encoding="utf-8"), flags=re.MULTILINE):
            if heading := re.match(r"=== (.*)", part):
                story = heading[1]
            if re.search(r"^--\[([\w-]+,)*bug[],]", part, re.MULTILINE):
                opening = re.match(r"-- (S[1-5]): (.*)", part)
                if not opening:
                    sys.exit(f"{path}: a known bug needs a comment with its class before it, such as `-- S2: what goes wrong.`")
                found.append(MarkedStory(path, story, *opening.groups()))
    return found


def reproductions(places=(HOME,)):
    """Those in the given files and folders, worst first."""
    if missing := [str(place) for place in places if not place.exists()]:
        sys.exit(f"not found: {', '.join(missing)}")
    paths = {path.resolve() for place in places for path in ([place] if place.is_file() else place.rglob("*.py"))}
    found = [Reproduction(path) for path in paths if path.name != "rig.py" and not path.name.startswith("_")]
    return sorted(found, key=lambda it: (WORST_FIRST.index(it.severity), it.name))
