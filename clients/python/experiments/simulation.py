"""Runs `sketchmix simulate` on an external model."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]


def run_simulation(
    executable: Path, directory: Path, scenario: dict[str, Any], manifest: dict[str, Any], weights: bytes, trainer_code: str
) -> None:
    """weights is a safetensors file's content. trainer_code runs in directory, and may import the examples and the experiments."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.json").write_text(json.dumps(scenario))
    (directory / "manifest.json").write_text(json.dumps(manifest))
    (directory / "initial.safetensors").write_bytes(weights)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(str(ROOT / name) for name in (".", "examples", "experiments"))}
    model = ["--manifest", "manifest.json", "--weights", "initial.safetensors"]
    command = [str(executable.resolve()), "simulate", "scenario.json", "--output", ".", *model, "--", sys.executable, "-c", trainer_code]
    subprocess.run(command, cwd=directory, env=environment, check=True, stdout=sys.stderr)
