#!/usr/bin/env python3
"""Shows where the time of mixes goes, from the text logs of their requesters' agents at --log-level debug.

Each *.log file under LOG_DIRECTORY is one agent. The agents' clocks must agree, and no agent may restart.
"""

import argparse
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import fmean

STEPS = ("request", "version", "deposit", "task", "write")
# An instant belongs to the first state that applies.
STATES = ("computing", "disk", "receiving", "coordinator", "partners", "other", "idle")


@dataclass(frozen=True)
class Span:
    start: float
    end: float
    fields: dict[str, str]

    def get_state(self) -> str:
        if int(self.fields.get("bytes", 0)):
            return "receiving"
        return {"task": "computing", "write": "disk"}.get(self.fields["step"], "coordinator")


@dataclass(frozen=True)
class Mix:
    studio: str
    start: float
    end: float
    spans: list[Span]

    def get_partner_wait(self) -> tuple[float, float, str]:
        """Returns the interval from the request's answer to the last version, which needs every member's deposit."""
        request_end = find_end(self.spans, "request")
        version_start = max((span.start for span in self.spans if span.fields["step"] == "version"), default=math.inf)
        return request_end, max(request_end, version_start), "partners"


def read_spans(path: Path) -> list[Span]:
    spans = []
    for line in path.read_text().splitlines():
        fields = dict(re.findall(r"(\w+)=(\S+)", line))
        if fields.get("msg") == "span" and fields["step"] in STEPS:
            end = datetime.fromisoformat(fields["time"]).timestamp()
            spans.append(Span(end - int(fields["duration_us"]) / 1e6, end, fields))
    return spans


def find_end(spans: Iterable[Span], step: str) -> float:
    return max((span.end for span in spans if span.fields["step"] == step), default=math.inf)


def group_mixes(studio: str, spans: list[Span]) -> list[Mix]:
    spans_by_mix = defaultdict(list)
    for span in spans:
        spans_by_mix[span.fields["mix"]].append(span)
    return [
        Mix(studio, min(span.start for span in group), find_end(group, "write"), group)
        for number, group in spans_by_mix.items()
        if number != "0" and math.isfinite(find_end(group, "request"))
    ]


def divide_time(start: float, end: float, intervals: list[tuple[float, float, str]]) -> dict[str, float]:
    """Returns the seconds in each state. Time outside all intervals is idle."""
    changes = [(start, 0, "idle"), (end, 0, "idle")]
    for first, last, state in intervals:
        if first < end and last > start:
            changes += [(max(first, start), 1, state), (min(last, end), -1, state)]
    open_counts, seconds = Counter(idle=1), dict.fromkeys(STATES, 0.0)
    for (time, change, state), (next_time, _, _) in pairwise(sorted(changes)):
        open_counts[state] += change
        seconds[next(state for state in STATES if open_counts[state] > 0)] += next_time - time
    return seconds


def list_intervals(spans: Iterable[Span]) -> list[tuple[float, float, str]]:
    return [(span.start, span.end, span.get_state()) for span in spans]


def divide_mix_time(mix: Mix, studio_spans: list[Span]) -> dict[str, float]:
    """Returns the seconds in each of the mix's own states. It is queued while only other mixes' tasks or downloads run."""
    foreign = [(span.start, span.end, "other") for span in studio_spans if span.get_state() in ("computing", "receiving")]
    seconds = divide_time(mix.start, mix.end, [*list_intervals(mix.spans), mix.get_partner_wait(), *foreign])
    seconds["queued"], seconds["other"] = seconds["other"], seconds["idle"]
    return seconds


def format_percentiles(values: Iterable[float], percents: Sequence[int]) -> str:
    ordered = sorted(values)
    return ", ".join(f"{ordered[math.ceil(len(ordered) * percent / 100) - 1]:.2f}" for percent in percents)


def print_phases(spans_by_studio: dict[str, list[Span]], mixes: list[Mix], start: float) -> None:
    print(
        "End of a step, s: studios' last one since the first request (50%, 90%, last); a mix's since its request (p50, p99, last)"
    )
    for step in STEPS:
        studios = format_percentiles((find_end(spans, step) - start for spans in spans_by_studio.values()), (50, 90, 100))
        requests = format_percentiles((find_end(mix.spans, step) - mix.start for mix in mixes), (50, 99, 100))
        print(f"  {step:8} {studios}; {requests}")


def print_studios(spans_by_studio: dict[str, list[Span]], mixes: list[Mix], start: float) -> None:
    ends = {studio: find_end(spans, "write") for studio, spans in spans_by_studio.items()}
    ordered = sorted(ends, key=ends.__getitem__)
    cutoff = ends[ordered[math.ceil(0.9 * len(ordered)) - 1]]
    divisions, rows = [], {}
    for studio, spans in spans_by_studio.items():
        intervals = list_intervals(spans)
        for mix in mixes:
            if mix.studio == studio:
                intervals += [(mix.start, mix.end, "other"), mix.get_partner_wait()]
        divisions.append(divide_time(start, cutoff, intervals))
        tasks = [span.fields for span in spans if span.fields["step"] == "task" and span.start >= start]
        reuse_counts = Counter(task["is_reused"] for task in tasks if task["kind"] == "partner")
        computing_time = divide_time(start, ends[studio], intervals)["computing"]
        rows[studio] = (
            f"ends at {ends[studio] - start:.1f} s, computes for {computing_time:.1f} s, "
            f"{reuse_counts['false']} new and {reuse_counts['true']} kept styles, "
            f"{sum(int(task['cpu_us']) for task in tasks) / 1e6:.1f} CPU-s, "
            f"{sum(int(span.fields.get('bytes', 0)) for span in spans) / 1000:.0f} KB of deposits"
        )
    shares = (f"{state} {fmean(seconds[state] for seconds in divisions) / (cutoff - start):.1%}" for state in STATES)
    print(f"Studios' time until {cutoff - start:.1f} s:", ", ".join(shares))
    for studio in reversed(ordered[-4:]):
        print(f"  {studio} {rows[studio]}")


def print_mixes(spans_by_studio: dict[str, list[Span]], mixes: list[Mix]) -> None:
    ordered = sorted((mix for mix in mixes if math.isfinite(mix.end)), key=lambda mix: mix.end - mix.start)
    count = len(ordered)
    for label, group in (
        ("Middle 10%", ordered[count * 45 // 100 : count * 55 // 100 + 1]),
        ("Slowest 1%", ordered[-count // 100 :]),
    ):
        divisions = [divide_mix_time(mix, spans_by_studio[mix.studio]) for mix in group]
        means = (f"{state} {fmean(seconds[state] for seconds in divisions):.3f}" for state in ("queued", *STATES[:-1]))
        print(f"{label} of mixes, mean s:", ", ".join(means))
    print("  Their requesters:", dict(Counter(mix.studio for mix in group)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path, metavar="LOG_DIRECTORY")
    spans_by_studio = {path.stem: read_spans(path) for path in sorted(parser.parse_args().log_directory.rglob("*.log"))}
    mixes = [mix for studio, spans in spans_by_studio.items() for mix in group_mixes(studio, spans)]
    if not mixes:
        parser.error("no log has a mix's spans; run the agents with --log-level debug")
    spans_by_studio = {mix.studio: spans_by_studio[mix.studio] for mix in mixes}
    start = min(mix.start for mix in mixes)
    print(
        f"{len(mixes)} mixes of {len(spans_by_studio)} studios, {sum(math.isinf(mix.end) for mix in mixes)} without a generator"
    )
    print_phases(spans_by_studio, mixes, start)
    print_studios(spans_by_studio, mixes, start)
    print_mixes(spans_by_studio, mixes)


if __name__ == "__main__":
    main()
