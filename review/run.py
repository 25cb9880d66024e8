#!/usr/bin/env python3
"""Starts a cluster on this machine, records its clients while nodes fail, and checks the record."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from random import randrange

from check import RECOVERY_MS, Check, read
from clerk import Clerk
from faults import Faults
from local import Local
from lookout import Lookout
from record import Record, Recorder
from town import Town

CALM_S = 8  # without faults, at the beginning and again at the end


def build(folder):
    subprocess.run(["go", "build", "-o", folder, "./cmd/gridline", "./cmd/gridline-station"], cwd=Path(__file__).parent.parent, check=True)
    return folder / "gridline"


def record_under_faults(options, folder):
    city = Town(options.seed).city_file(options.stations)
    record = Record(folder / "record.jsonl")
    lookout = Lookout(record)
    flags = ["--mergers", "4" if options.seed % 2 else "2", "--mqtt", "--webhook-allow", lookout.webhook] + ["--tls"] * options.tls
    with Local(options.program or build(folder), folder, city, flags) as local:
        recorder = Recorder(local.cluster, record, options.seed, options.rate)
        recorder.start()
        lookout.start(recorder)
        clerk = Clerk(local, recorder)
        recorder.spawn(recorder.workers, clerk.run, recorder.stopping)
        time.sleep(CALM_S)
        faults = Faults(local, record, options.seed)
        faults.run(options.faults)
        in_doubt = faults.lose_for_good() if options.for_good else None
        time.sleep(RECOVERY_MS / 1000 + CALM_S)
        recorder.finish(in_doubt)
        clerk.read_audit(0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=randrange(10**6), help="by default a new one")
    parser.add_argument("--faults", type=int, default=30, help="how many to draw, at about 6 s each")
    parser.add_argument("--stations", type=int, default=9)
    parser.add_argument("--rate", type=int, default=1000, help="ordinary readings a second; surges and resends come on top")
    parser.add_argument("--form", default="auto", choices=("auto", "plain", "compact", "panes"), help="how stations deliver to mergers")
    parser.add_argument("--for-good", action="store_true", help="end with a restart from which three nodes never return")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--program", type=Path, help="by default it is built from this tree")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if all is well")
    options = parser.parse_args()
    os.environ["GRIDLINE_FORM"] = options.form
    folder = Path(tempfile.mkdtemp(prefix=f"gridline-review-{options.seed}-"))
    print(f"seed {options.seed}, in {folder}", flush=True)
    record_under_faults(options, folder)
    check = Check(read(folder / "record.jsonl")).run()
    check.report()
    if not check.broken and not options.keep:
        shutil.rmtree(folder)
    return 1 if check.broken else 0


if __name__ == "__main__":
    sys.exit(main())
