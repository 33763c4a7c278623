#!/usr/bin/env python3
"""Makes the archive of time-onboarding.sh: 15 styles with 20,000 pairs, a tenth of them with 12 megapixels.

The pairs are distinct crops of those from `sketchmix freehand pairs`. OUTPUT_DIRECTORY receives `archive` and `partner`.
"""

import argparse
import random
import shutil
import subprocess
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from PIL import Image, ImageOps

STYLES = "brush charcoal contours dashed double fineliner folds hatch hem marker pencil ruled stipple wash woodcut"
PARTNER_STYLE = "shadow"
LARGE_PAIR_INTERVAL = 10
LARGE_PHOTO_PIXELS, LARGE_SKETCH_PIXELS = 12e6, 8.7e6  # A4 at 300 dpi


def write_pair(photo_path: Path, style_directory: Path, index: int) -> None:
    """Writes a crop of the pair of photo_path, which is enlarged for every LARGE_PAIR_INTERVAL-th index."""
    generator = random.Random(f"{style_directory.name}/{index}")
    photo = Image.open(photo_path).convert("RGB")
    sketch = Image.open(photo_path.parent.parent / "sketches" / f"{photo_path.stem}.png").convert("L")
    left, top, right, bottom = (generator.randrange(16) for _ in range(4))
    photo, sketch = (image.crop((left, top, image.width - right, image.height - bottom)) for image in (photo, sketch))
    if generator.random() < 0.5:
        photo, sketch = ImageOps.mirror(photo), ImageOps.mirror(sketch)
    is_large = index % LARGE_PAIR_INTERVAL == 0
    if is_large:
        pixel_count = photo.width * photo.height
        photo = ImageOps.scale(photo, (LARGE_PHOTO_PIXELS / pixel_count) ** 0.5)
        sketch = ImageOps.scale(sketch, (LARGE_SKETCH_PIXELS / pixel_count) ** 0.5)
        noise = Image.frombytes("L", photo.size, generator.randbytes(photo.width * photo.height))
        photo = Image.blend(photo, noise.convert("RGB"), 0.05)  # A sensor's noise gives the file a camera's size.
    photo.save(style_directory / "photos" / f"{index:05}.jpg", quality=92)
    sketch.save(style_directory / "sketches" / f"{index:05}.png", compress_level=1 if is_large else 6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("photo_directory")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--pair-count", type=int, default=20_000)
    arguments = parser.parse_args()
    styles, source = STYLES.split(), arguments.output_directory / "source"
    command = [arguments.binary, "freehand", "pairs", arguments.photo_directory, source]
    subprocess.run([*command, "--seed", "40", "--styles", ",".join([*styles, PARTNER_STYLE])], check=True)
    with ProcessPoolExecutor() as executor:
        futures = []
        for style_index, style in enumerate(styles):
            directory = arguments.output_directory / "archive" / "styles" / style
            for side in ("photos", "sketches"):
                (directory / side).mkdir(parents=True)
            photo_paths = sorted((source / "studios" / style / "photos").iterdir())
            for index in range(len(range(style_index, arguments.pair_count, len(styles)))):
                futures.append(executor.submit(write_pair, photo_paths[index % len(photo_paths)], directory, index))
        for future in futures:
            future.result()
    (source / "studios" / PARTNER_STYLE).rename(arguments.output_directory / "partner")
    shutil.rmtree(source)


if __name__ == "__main__":
    main()
