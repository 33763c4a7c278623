"""Measures the size of real deltas and what their compression costs in blend error, with `sketchmix simulate`.

    python clients/python/experiments/compression.py ./sketchmix OUTPUT_DIRECTORY compressed uncompressed untrained --seed-count 8

A run whose report is in the output directory is not repeated. Each run uses one core per studio.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median, stdev
from typing import Any

import safetensors.numpy

ROOT = Path(__file__).resolve().parents[1]
STYLE_MANIFEST = json.loads((ROOT / "examples" / "manifest.json").read_text())
PIX2PIX_MANIFEST = {"name": "pix2pix", "phases": [{"rounds": 8, "tensors": ["*"]}]}
UNTRAINED_COMMAND = "import sketchmix, style_gan; sketchmix.run_trainer(style_gan.StyleTrainer(trunk_step_count=0), 'style-gan-v1', 16)"
COHORT_SIZE = 3
FIRST_SEED = 11  # The example was tuned on lower seeds.


@dataclass(frozen=True)
class Variant:
    manifest: dict[str, Any]
    module: str = "style_gan"
    trainer_code: str | None = None
    """Replaces the module's own trainer."""
    uplink_kbps: int = 1000
    """The downlink is 4 times as fast. 0 is unlimited."""
    mix_count: int = 5


VARIANTS = {
    "compressed": Variant(STYLE_MANIFEST),
    # The finest step that fits the budget. Its links are unlimited, so that no studio skips a round to spare its uplink.
    "uncompressed": Variant(STYLE_MANIFEST | {"options": {"layers.*": {"quantizer_step": 0.02}}}, uplink_kbps=0),
    # The control: every trunk delta is 0.
    "untrained": Variant(STYLE_MANIFEST, trainer_code=UNTRAINED_COMMAND),
    "pix2pix": Variant(PIX2PIX_MANIFEST | {"options": {"*": {"quantizer_step": 4}}}, "pix2pix", mix_count=1),
    # This step does not fit, so the agent raises it.
    "pix2pix-at-budget": Variant(PIX2PIX_MANIFEST | {"options": {"*": {"quantizer_step": 0.5}}}, "pix2pix", mix_count=1),
}


def build_scenario(variant: Variant, seed: int) -> dict[str, Any]:
    """Each mix has its own requester, and a cohort of consecutive studios."""
    names = [f"studio-{index}" for index in range(max(variant.mix_count, COHORT_SIZE))]
    link = {"uplink_kbps": variant.uplink_kbps, "downlink_kbps": 4 * variant.uplink_kbps, "rtt_ms": 40}
    cohorts = [(names * 2)[index : index + COHORT_SIZE] for index in range(variant.mix_count)]
    return {
        "seed": seed,
        "coordinator_nodes": 3,
        "studios": [{"id": name, "pairs": 2000, "compute_slots": 1, "compute_slowdown": 1} | link for name in names],
        "mixes": [{"at_s": 0, "requester": cohort[0], "weights": dict.fromkeys(cohort, 1)} for cohort in cohorts],
    }


def run_simulation(executable: Path, directory: Path, variant: Variant, seed: int) -> None:
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(str(ROOT / name) for name in (".", "examples", "experiments"))}
    directory.mkdir(parents=True, exist_ok=True)
    weights = directory.parent / f"{variant.module}-{seed}.safetensors"
    if not weights.exists():
        subprocess.run([sys.executable, "-m", variant.module, weights], env=environment, check=True)
    (directory / "manifest.json").write_text(json.dumps(variant.manifest))
    (directory / "scenario.json").write_text(json.dumps(build_scenario(variant, seed)))
    trainer = ["-c", variant.trainer_code] if variant.trainer_code else ["-m", variant.module]
    command = [executable, "simulate", "scenario.json", "--output", ".", "--manifest", "manifest.json", "--weights", weights]
    subprocess.run([*map(str, command), "--", sys.executable, *trainer], cwd=directory, env=environment, check=True, stdout=sys.stderr)


def read_payload_sizes(directories: list[Path], kind: str, field: str) -> list[int]:
    """Returns the sizes of the payloads of the first phase in the history records of one kind."""
    records = (json.loads(line) for directory in directories for line in (directory / "history.jsonl").read_text().splitlines())
    return [record["payload"]["size_bytes"] for record in records if record["kind"] == kind and "phase" not in record[field]]


def print_peak_load(manifest: dict[str, Any], delta_bytes: float, update_bytes: float, cpu_s: dict[str, float]) -> None:
    """Prints how long the mixes of scenarios/peak.json occupy each studio's links and slots if it skips no round."""
    scenario = json.loads((ROOT.parents[1] / "scenarios" / "peak.json").read_text())
    round_count, head_round_count = manifest["phases"][0]["rounds"], sum(phase["rounds"] for phase in manifest["phases"][1:])
    member_cpu_s = round_count * cpu_s["averaged_round"] + head_round_count * cpu_s.get("per_member_round", 0)
    durations_s = defaultdict(list)
    for studio in scenario["studios"]:
        cohort_count = sum(studio["id"] in mix["weights"] for mix in scenario["mixes"])
        request_count = sum(studio["id"] == mix["requester"] for mix in scenario["mixes"])
        for direction, size_bytes in ("uplink", delta_bytes), ("downlink", update_bytes):
            durations_s[direction].append(cohort_count * round_count * size_bytes * 8 / (1000 * studio[f"{direction}_kbps"]))
        total_cpu_s = cohort_count * member_cpu_s + request_count * cpu_s["generator"]
        durations_s["slots"].append(total_cpu_s * studio["compute_slowdown"] / studio["compute_slots"])
    for resource, values in durations_s.items():
        print(f"  at peak, {resource}: median studio {median(values):.0f} s, busiest studio {max(values):.0f} s")


def summarize_runs(directories: list[Path], weights_path: Path) -> list[float]:
    """Prints one variant's figures and returns the blend error of each mix."""
    weight_count = sum(array.size for name, array in safetensors.numpy.load_file(weights_path).items() if name != "head")
    deltas, updates = read_payload_sizes(directories, "upload_start", "header"), read_payload_sizes(directories, "version", "receipt")
    reports = [json.loads((directory / "report.json").read_text()) for directory in directories]
    mixes = [mix for report in reports for mix in report["mixes"]]
    print(f"  {len(mixes)} mixes of {weight_count} averaged weights, mean duration {mean(mix['duration_s'] for mix in mixes):.0f} s")
    for name, sizes in ("delta", deltas), ("update", updates):
        print(f"  {name}: mean {mean(sizes):.0f} bytes ({8 * mean(sizes) / weight_count:.3f} bits per weight), largest {max(sizes)}")
    cpu_s = {}
    for kind in "averaged_round", "per_member_round", "generator":
        if tasks := [studio["tasks"][kind] for report in reports for studio in report["studios"] if kind in studio["tasks"]]:
            task_count = sum(entry["completed"] for entry in tasks)
            cpu_s[kind] = sum(entry["cpu_s"] for entry in tasks) / task_count
            print(f"  {kind}: {task_count} tasks of {cpu_s[kind]:.2f} CPU-seconds")
    print_peak_load(json.loads((directories[0] / "manifest.json").read_text()), mean(deltas), mean(updates), cpu_s)
    print(f"  mean blend error {mean(mix['blend_error'] for mix in mixes):.3f}, retrieval {mean(mix['retrieval'] for mix in mixes):.3f}")
    return [mix["blend_error"] for mix in mixes]


def run_experiment() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("variants", nargs="+", choices=VARIANTS)
    parser.add_argument("--seed-count", type=int, default=1)
    arguments = parser.parse_args()
    output_directory, seeds = arguments.output_directory.resolve(), range(FIRST_SEED, FIRST_SEED + arguments.seed_count)
    for seed in seeds:
        for name in arguments.variants:
            if not (output_directory / f"{name}-{seed}" / "report.json").exists():
                run_simulation(arguments.executable.resolve(), output_directory / f"{name}-{seed}", VARIANTS[name], seed)
    errors = {}
    for name in arguments.variants:
        print(name)
        directories = [output_directory / f"{name}-{seed}" for seed in seeds]
        errors[name] = summarize_runs(directories, output_directory / f"{VARIANTS[name].module}-{FIRST_SEED}.safetensors")
    for name in "compressed", "untrained":
        if name in errors and "uncompressed" in errors:
            differences = [error - reference for error, reference in zip(errors[name], errors["uncompressed"], strict=True)]
            standard_error = stdev(differences) / len(differences) ** 0.5
            print(f"blend error of {name} minus uncompressed, paired by mix: {mean(differences):+.3f} +- {standard_error:.3f}")


if __name__ == "__main__":
    run_experiment()
