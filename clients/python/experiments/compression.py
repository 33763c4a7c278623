"""Measures the size of real deltas and what their compression costs, with `sketchmix simulate`.

    PYTHONPATH=.:examples python experiments/compression.py SKETCHMIX OUTPUT_DIRECTORY uncompressed compressed zero-deltas --seed-count 3

The first variant is the reference. A run whose report is in the output directory is not repeated.
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, stdev
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

import conditional
import pix2pix
import sketchmix
from simulation import run_simulation

COHORT_SIZE = 3
FIRST_SEED = 21  # The trainers and the encoder were tuned on lower seeds.


@dataclass(frozen=True)
class Variant:
    quantizer_steps: dict[str, float]
    """By tensor pattern."""
    model: str = "conditional"
    trainer_arguments: str = ""
    uplink_kbps: int = 1000
    """The downlink is 4 times as fast. 0 is unlimited."""
    mix_count: int = 4


VARIANTS = {
    # The finest step that fits the budget. Unlimited links only save time.
    "uncompressed": Variant({"layers.*": 0.02, "embedding": 0.02}, uplink_kbps=0),
    "compressed": Variant({"layers.*": 4, "embedding": 5}),
    "zero-deltas": Variant({}, trainer_arguments="sends_zero_deltas=True"),
    "pix2pix": Variant({"*": 4}, "pix2pix", mix_count=1),
    # This step does not fit, so the agent raises it.
    "pix2pix-at-budget": Variant({"*": 0.5}, "pix2pix", mix_count=1),
}
MODULES = {"conditional": conditional, "pix2pix": pix2pix}


def build_scenario(variant: Variant, seed: int) -> dict[str, Any]:
    """The cohorts are disjoint, because a studio with one mix skips no round."""
    cohorts = [[f"studio-{mix}-{member}" for member in range(COHORT_SIZE)] for mix in range(variant.mix_count)]
    link = {"uplink_kbps": variant.uplink_kbps, "downlink_kbps": 4 * variant.uplink_kbps, "rtt_ms": 40}
    return {
        "seed": seed,
        "coordinator_nodes": 3,
        "studios": [{"id": name, "pairs": 2000, "compute_slots": 1, "compute_slowdown": 1} | link for cohort in cohorts for name in cohort],
        "mixes": [{"at_s": 0, "requester": cohort[0], "weights": dict.fromkeys(cohort, 1)} for cohort in cohorts],
    }


def run_variant(executable: Path, directory: Path, variant: Variant, seed: int) -> None:
    module = MODULES[variant.model]
    options = {pattern: {"quantizer_step": step} for pattern, step in variant.quantizer_steps.items()}
    manifest = {"name": variant.model, "phases": module.PHASES, "options": options}
    weights = safetensors.numpy.save(module.create_initial_weights(seed))
    trainer_code = f"import {variant.model}; {variant.model}.run_trainer({variant.trainer_arguments})"
    run_simulation(executable, directory, build_scenario(variant, seed), manifest, weights, trainer_code)


def read_json(path: Path) -> Any:
    return json.loads(path.read_text())


def concatenate_tensors(tensors: sketchmix.Tensors, pattern: str) -> NDArray[Any]:
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors) if name.startswith(pattern.removesuffix("*"))])


def print_costs(directories: list[Path]) -> None:
    """Prints the sizes of the deltas and updates of each averaged phase, and the CPU time of each kind of task."""
    records = [json.loads(line) for directory in directories for line in (directory / "history.jsonl").read_text().splitlines()]
    initial = safetensors.numpy.load_file(directories[0] / "initial.safetensors")
    for index, phase in enumerate(read_json(directories[0] / "manifest.json")["phases"]):
        if phase.get("per_member"):
            continue
        weight_count = concatenate_tensors(initial, phase["tensors"][0]).size
        print(f"  phase {index}, {weight_count} weights")
        for name, kind, field in ("deltas", "upload_start", "header"), ("updates", "version", "receipt"):
            sizes = [row["payload"]["size_bytes"] for row in records if row["kind"] == kind and row[field].get("phase", 0) == index]
            bits_per_weight = 8 * mean(sizes) / weight_count
            print(f"    {len(sizes)} {name}: mean {mean(sizes):.0f} bytes, {bits_per_weight:.3f} bits per weight, largest {max(sizes)}")
    studios = [studio for directory in directories for studio in read_json(directory / "report.json")["studios"]]
    for kind in "averaged_round", "generator":
        tasks = [studio["tasks"][kind] for studio in studios if kind in studio["tasks"]]
        print(f"  {kind}: {sum(task['cpu_s'] for task in tasks) / sum(task['completed'] for task in tasks):.2f} CPU-seconds")


def read_measures(directory: Path, reference_directory: Path) -> list[dict[str, float]]:
    """Returns the measures of each mix. The distance and the gain compare the trunk's total change with the reference's."""

    def read_trunk(path: Path) -> NDArray[Any]:
        return concatenate_tensors(safetensors.numpy.load_file(path), "layers.*")

    rows, initial = [], read_trunk(directory / "initial.safetensors")
    for request, mix in zip(*(read_json(directory / name)["mixes"] for name in ("scenario.json", "report.json")), strict=True):
        change, reference = (
            read_trunk(path / f"{request['requester']}.safetensors") - initial for path in (directory, reference_directory)
        )
        comparison = {
            "trunk_distance": float(np.linalg.norm(change - reference) / np.linalg.norm(reference)),
            "trunk_gain": float(change @ reference / (reference @ reference)),
        }
        rows.append({"blend_error": mix["blend_error"]} | read_json(directory / f"{request['requester']}.json") | comparison)
    return rows


def print_quality(directories: list[Path], reference_directories: list[Path]) -> None:
    rows = [row for pair in zip(directories, reference_directories, strict=True) for row in read_measures(*pair)]
    reference_rows = [row for directory in reference_directories for row in read_measures(directory, directory)]
    for name in rows[0]:
        differences = [row[name] - reference[name] for row, reference in zip(rows, reference_rows, strict=True)]
        paired = f"{mean(differences):+.3f} +- {stdev(differences) / len(rows) ** 0.5:.3f}, at most {max(differences):+.3f}"
        print(f"  {name}: mean {mean(row[name] for row in rows):.3f}; minus the reference over {len(rows)} mixes {paired}")


def run_experiment() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("variants", nargs="+", choices=VARIANTS)
    parser.add_argument("--seed-count", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(FIRST_SEED, FIRST_SEED + arguments.seed_count)
    directories = {name: [arguments.output_directory / f"{name}-{seed}" for seed in seeds] for name in arguments.variants}
    for index, seed in enumerate(seeds):
        for name in arguments.variants:
            if not (directories[name][index] / "report.json").exists():
                run_variant(arguments.executable, directories[name][index], VARIANTS[name], seed)
    for name in arguments.variants:
        print(name)
        print_costs(directories[name])
        if VARIANTS[name].model == "conditional":
            print_quality(directories[name], directories[arguments.variants[0]])


if __name__ == "__main__":
    run_experiment()
