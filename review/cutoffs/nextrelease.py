"""Builds the made-up next release that cmd/gridline/rolling_test.go describes: python3 -m cutoffs.nextrelease PROGRAMS"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
GO_STRING = r'(`[^`]*`|"(?:[^"\\]|\\.)*")'


def build(program: Path) -> None:
    texts = {}
    for row in re.findall(rf"^\t\{{{GO_STRING}, {GO_STRING}, {GO_STRING}\}},$", (ROOT / "cmd/gridline/rolling_test.go").read_text(), re.MULTILINE):
        file, old, new = (literal[1:-1] if literal[0] == "`" else json.loads(literal) for literal in row)
        text = texts.get(file) or (ROOT / file).read_text()
        if text.count(old) != 1:
            sys.exit(f"{file} does not have {old!r} just once")
        texts[file] = text.replace(old, new.replace("$0", old))
    if not texts:
        sys.exit("rolling_test.go no longer lists the changes")
    with tempfile.TemporaryDirectory() as folder:
        replaced = {str(ROOT / file): f"{folder}/{number}.go" for number, file in enumerate(texts)}
        for path, text in zip(replaced.values(), texts.values()):
            Path(path).write_text(text)
        Path(folder, "overlay.json").write_text(json.dumps({"Replace": replaced}))
        subprocess.run(["go", "build", "-overlay", f"{folder}/overlay.json", "-o", program, "./cmd/gridline"], cwd=ROOT, check=True)


if __name__ == "__main__":
    build(Path(sys.argv[1]).resolve() / "next" / "gridline")  # away from gridline-station, which would pass for the same build
