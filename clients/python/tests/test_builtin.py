"""Exported generators draw in PyTorch what they draw in Go."""

import json
import subprocess
import zlib
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from PIL import Image

from sketchmix.builtin import blend, finder, load_generator, network, plane, strokes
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
    is_equal = (differences.max((1, 2)) <= 2) & (differences.mean((1, 2)) < 0.05)
    assert is_equal.sum() >= len(photos) - (photos.ndim == 3 and name != "own")


@pytest.mark.parametrize("terms", [[-0.3, 0.2, 0.1, 0, 0.1, -0.05], [0.9, 0.2, 0, 0, 0, 0]])
def test_proportions_give_the_shape_that_draw_gives(samples: Path, executable: Path, tmp_path: Path, terms: list[float]) -> None:
    with safetensors.safe_open(samples / "sketch256-v3.safetensors", "pt") as file:
        header = json.loads(file.metadata()["sketchmix_generator"])
    tensors = safetensors.torch.load_file(samples / "sketch256-v3.safetensors")
    # A briefly trained teacher draws blurred lines in a haze, which have no definite bounding box.
    tensors["style.a.teacher.output.weight"] *= 8
    tensors["style.a.teacher.output.bias"] = 8 * tensors["style.a.teacher.output.bias"] - 6
    header["members"][0] |= {"proportions": terms, "weight": 20}
    metadata = {"sketchmix_generator": json.dumps(header), "sketchmix_model": header["model"]}
    safetensors.torch.save_file(tensors, tmp_path / "mix.safetensors", metadata)
    photo = np.fromfile(samples / "sketch256-v3.photos", np.uint8).reshape(-1, 256, 256, 3)[0]
    Image.fromarray(photo).save(tmp_path / "photo.png")
    subprocess.run([executable, "draw", "mix.safetensors", "photo.png", "--output", "out"], cwd=tmp_path, check=True)
    expected = fill_rows(255 - np.array(Image.open(tmp_path / "out/photo.png")))
    generator = load_generator(tmp_path / "mix.safetensors")
    actual, aligned = fill_rows(generator.draw_sketch(photo, is_aligned=False)), fill_rows(generator.draw_sketch(photo))
    # The pen is 10 pixels wide, and only Go keeps that width.
    assert (actual != expected).sum() < 0.06 * expected.sum() < (aligned != expected).sum() / 3


def fill_rows(ink: np.ndarray) -> np.ndarray:
    """Returns the mask of the pixels between the outermost lines of each row."""
    counts = (ink > 60).cumsum(1)
    return np.asarray((counts > 0) & (counts < counts[:, -1:]))


@pytest.mark.parametrize("model", PHOTO_SHAPES)
def test_blend_of_thin_and_thick_lines_equals_that_of_go(samples: Path, model: str) -> None:
    size = PHOTO_SHAPES[model][0]
    lines = torch.from_numpy(np.fromfile(samples / f"{model}.lines", np.uint8).reshape(2, size, size))
    expected = np.fromfile(samples / f"{model}.lines-blend", np.uint8).reshape(size, size).astype(int)
    blend_version = load_generator(samples / f"{model}.safetensors").blend_version
    ink = blend.transport_ink(plane.decode_bytes(lines), torch.tensor([0.5, 0.5]), int(model[-1]), blend_version)
    blended = plane.encode_bytes(ink).numpy()
    assert np.abs(lines.numpy().mean(0) - expected).max() > 50
    assert np.abs(blended - expected).max() <= 2


@pytest.mark.parametrize("model", ["sketch128-v2", "sketch256-v2"])
def test_blur_rounds_as_that_of_go(samples: Path, model: str) -> None:
    """The blurred mask scales every byte of a prepared photo, and one different byte can change a sketch by many levels."""
    size = PHOTO_SHAPES[model][0]
    image = torch.from_numpy(np.fromfile(samples / f"{model}.lines-blend", np.uint8).reshape(size, size))
    expected = np.fromfile(samples / f"{model}.lines-blurred", "<f4").reshape(size, size)
    np.testing.assert_array_equal(plane.blur_with_replicated_border(plane.decode_bytes(image), size / 180).numpy(), expected)


@pytest.mark.parametrize(("name", "size"), [("finder", 128), ("finder-256", 256)])
def test_mask_rounds_as_that_of_go(samples: Path, name: str, size: int) -> None:
    weights = network.select_weights(safetensors.torch.load_file(samples / f"{name}.safetensors"), "finder.")
    photo = torch.from_numpy(np.fromfile(samples / f"{name}.photo", np.uint8).reshape(size, size, 3))
    mask = finder.find_mask(weights, plane.decode_bytes(photo).permute(2, 0, 1)).numpy().flatten()
    expected = np.fromfile(samples / f"{name}.mask", "<f4")
    assert ((expected > 0) & (expected < 1)).sum() > size
    # Elsewhere, Go's compiler fuses scalar operations, or its kernels do not.
    is_exact = torch.backends.cpu.get_cpu_capability() in ("AVX2", "AVX512")
    np.testing.assert_allclose(mask, expected, rtol=0, atol=0 if is_exact else 1e-3)


@pytest.mark.parametrize(("size", "expected_checksum"), [(128, 0x83028453), (256, 0x7E69B60B)])
def test_displacement_rounds_as_that_of_go(size: int, expected_checksum: int) -> None:
    """TestDisplacementRoundsAsThePythonClient in internal/model/gan has the same input and checksums."""
    photo = (torch.arange(size * size * 3).square() % 251).byte().view(size, size, 3)
    displaced = strokes.displace_photo(photo.permute(2, 0, 1), 7)
    assert zlib.crc32(displaced.permute(1, 2, 0).numpy().tobytes()) == expected_checksum


@pytest.mark.parametrize(("name", "size"), [("margin", 128), ("rounded", 256)])
def test_mask_inside_a_margin_is_that_of_go(samples: Path, name: str, size: int) -> None:
    weights = network.select_weights(safetensors.torch.load_file(samples / f"{name}.safetensors"), "finder.")
    photo = torch.from_numpy(np.fromfile(samples / f"{name}.photo", np.uint8).reshape(size, size, 3))
    mask = finder.find_mask(weights, plane.decode_bytes(photo).permute(2, 0, 1), searches_pictures=True).numpy().flatten()
    assert mask.mean() < 0.25, "the mask is the picture and not its garment"
    np.testing.assert_allclose(mask, np.fromfile(samples / f"{name}.mask", "<f4"), atol=1e-3)


@pytest.mark.parametrize(("name", "go_path"), [("outline.bin", "outline/weights.bin"), ("finder.bin", "finder/public.bin")])
def test_packaged_weights_are_those_of_go(name: str, go_path: str) -> None:
    packaged = REPOSITORY / "clients/python/sketchmix/builtin" / name
    assert packaged.read_bytes() == (REPOSITORY / "internal/model/gan" / go_path).read_bytes()


def test_export_with_a_damaged_weight_is_refused(tmp_path: Path) -> None:
    path, tensors = tmp_path / "mix.safetensors", {"b": torch.tensor([2.0]), "a": torch.tensor([[1.0]])}
    header = json.dumps({"model": "sketch16-v2", "members": []})
    checksum = f"{zlib.crc32(np.array([1, 2], '<f4').tobytes()):08x}"
    safetensors.torch.save_file(tensors, path, {"sketchmix_generator": header, "sketchmix_checksum": checksum})
    load_generator(path)
    path.write_bytes(path.read_bytes()[:-1] + b"\x41")
    with pytest.raises(ValueError, match="is damaged"):
        load_generator(path)
