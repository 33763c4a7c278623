"""Exported generators draw in PyTorch what they draw in Go."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

from sketchmix.builtin import load_generator
from sketchmix.builtin.generator import PHOTO_SHAPES

REPOSITORY = Path(__file__).parents[3]


@pytest.fixture(scope="module")
def samples(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("samples")
    subprocess.run(["go", "run", "./internal/lab/exportsamples", directory], cwd=REPOSITORY, check=True)
    return directory


@pytest.mark.parametrize("model", PHOTO_SHAPES)
@pytest.mark.parametrize(("name", "weights"), [("own", {"a": 1.0}), ("partner", {"b/flats": 2.0}), ("blend", None)])
def test_sketches_equal_those_of_go(samples: Path, model: str, name: str, weights: dict[str, float] | None) -> None:
    generator = load_generator(samples / f"{model}.safetensors")
    photos = np.fromfile(samples / f"{model}.photos", np.uint8).reshape(-1, *generator.photo_shape)
    expected = np.fromfile(samples / f"{model}.{name}", np.uint8).reshape(photos.shape[:3])
    differences = np.abs(np.stack([generator.draw_sketch(photo, weights, seed=7) for photo in photos]).astype(int) - expected)
    assert expected.std() > 5
    # The two sum floating-point values in different orders, and so round a few bytes differently.
    # That can also select another of two nearly equal candidates for one photo of a gray model.
    is_equal = (differences.max((1, 2)) <= 8) & (differences.mean((1, 2)) < 0.05)
    assert is_equal.sum() >= len(photos) - (photos.ndim == 3 and name != "own")


def test_outline_detector_is_that_of_go() -> None:
    packaged = REPOSITORY / "clients/python/sketchmix/builtin/outline.bin"
    assert packaged.read_bytes() == (REPOSITORY / "internal/gan/outline/weights.bin").read_bytes()
