#!/usr/bin/env python3
"""meter.py CLUSTER.JSON SECONDS [PID of a further host process]... prints cores, and TCP segments a second, by role."""

import collections
import json
import re
import subprocess
import sys
import time

with open(sys.argv[1]) as file:
    roles = {p["pid"]: p["role"] for p in json.load(file)["processes"]}
roles.update({int(pid): "host" for pid in sys.argv[3:]})


def read():
    counts = collections.Counter()
    for pid, role in roles.items():
        with open(f"/proc/{pid}/stat") as file:
            fields = file.read().split(")")[-1].split()
        counts[f"{role} cores"] += (int(fields[11]) + int(fields[12])) / 100
    ends = {}
    for line in subprocess.check_output(["ss", "-tinpHO", "state", "established"], text=True).splitlines():
        pid, sent = re.search(r"pid=(\d+)", line), re.search(r" segs_out:(\d+)", line)
        if pid and sent:
            ends[tuple(line.split()[2:4])] = (roles.get(int(pid[1]), "other"), int(sent[1]))
    for (local, peer), (role, sent) in ends.items():
        pair = sorted([role, ends.get((peer, local), ["other"])[0]])
        if "node" in pair:
            counts["-".join(pair) + " segments"] += sent
    return counts, time.monotonic()


before, began = read()
time.sleep(float(sys.argv[2]))
after, ended = read()
print(
    ", ".join(
        f"{name} {(after[name] - before[name]) / (ended - began):.{2 if 'cores' in name else 0}f}"
        for name in sorted(after)
    )
)
