"""Writes formats/: one 32x24 sketch as saved by encoders other than Go's. Requires Pillow, NumPy, tiffcp,
ImageMagick, cjpeg, jpegtran, heif-enc and avifenc.

Each file PICTURE_* shows the same picture as PICTURE.png. A name that
contains "lossy" marks an encoding that changes pixel values.
"""

import io
import struct
import subprocess
import zlib
from pathlib import Path

import numpy as np
from PIL import Image, ImageDraw, ImageOps

OUTPUT_DIRECTORY = Path(__file__).parent / "formats"


def draw_sketch(fill: int) -> Image.Image:
    image = Image.new("L", (32, 24), 255)
    ImageDraw.Draw(image).polygon([(5, 3), (20, 5), (27, 19), (9, 15)], fill=fill, outline=0, width=2)
    return image


def save_image(image: Image.Image, name: str, **options: object) -> None:
    image.save(OUTPUT_DIRECTORY / name, **options)


def save_png(
    name: str, samples: np.ndarray, color_type: int, bit_depth: int, is_interlaced: bool = False, key: bytes = b""
) -> None:
    """Writes the color types and depths that Pillow cannot. samples has shape (height, width, channels), 0 to 255."""

    def encode_chunk(kind: bytes, payload: bytes) -> bytes:
        return struct.pack(">I", len(payload)) + kind + payload + struct.pack(">I", zlib.crc32(kind + payload))

    def encode_row(row: np.ndarray) -> bytes:
        values = row.ravel().astype(np.int64) * (2**bit_depth - 1) // 255
        return b"\0" + np.packbits((values[:, None] >> np.arange(bit_depth)[::-1]) & 1).tobytes()

    passes = [(0, 0, 1, 1)]
    if is_interlaced:
        passes = [(0, 0, 8, 8), (0, 4, 8, 8), (4, 0, 8, 4), (0, 2, 4, 4), (2, 0, 4, 2), (0, 1, 2, 2), (1, 0, 2, 1)]
    rows = b"".join(encode_row(row) for top, left, step_y, step_x in passes for row in samples[top::step_y, left::step_x])
    header = struct.pack(">IIBBBBB", samples.shape[1], samples.shape[0], bit_depth, color_type, 0, 0, is_interlaced)
    chunks = [(b"IHDR", header), *([(b"tRNS", key)] if key else []), (b"IDAT", zlib.compress(rows)), (b"IEND", b"")]
    (OUTPUT_DIRECTORY / name).write_bytes(b"\x89PNG\r\n\x1a\n" + b"".join(encode_chunk(*chunk) for chunk in chunks))


def write_png_files(gray: Image.Image, transparent: Image.Image) -> None:
    samples, alpha_samples = np.asarray(gray)[..., None], np.asarray(transparent)
    for bit_depth in (2, 4, 16):
        save_png(f"gray_{bit_depth}bit.png", samples, 0, bit_depth)
    for bit_depth in (8, 16):
        save_png(f"gray_rgb_{bit_depth}bit.png", samples.repeat(3, 2), 2, bit_depth)
        save_png(f"gray_alpha_{bit_depth}bit.png", alpha_samples[..., 2:], 4, bit_depth)
        save_png(f"gray_rgba_{bit_depth}bit.png", alpha_samples, 6, bit_depth)
    save_png("gray_interlaced.png", samples, 0, 8, is_interlaced=True)
    save_png("gray_color_key.png", np.where(samples == 255, 7, samples), 0, 8, key=b"\0\7")
    save_image(gray.quantize(3), "gray_palette.png")
    save_image(transparent.quantize(3), "gray_palette_alpha.png")


def write_oriented_files(gray: Image.Image) -> None:
    transpose = Image.Transpose
    stored_forms = {
        2: transpose.FLIP_LEFT_RIGHT, 3: transpose.ROTATE_180, 4: transpose.FLIP_TOP_BOTTOM, 5: transpose.TRANSPOSE,
        6: transpose.ROTATE_90, 7: transpose.TRANSVERSE, 8: transpose.ROTATE_270,
    }  # fmt: skip
    for orientation, stored_form in stored_forms.items():
        exif = Image.Exif()
        exif[0x0112] = orientation
        exif.endian = "<>"[orientation % 2]
        stored = gray.transpose(stored_form)
        save_image(stored, f"gray_lossy_orientation_{orientation}.jpg", exif=exif, quality=95)
        if orientation == 6:
            save_image(stored, "gray_orientation_6.png", exif=exif)
            save_image(stored, "gray_orientation_6.webp", exif=exif, lossless=True)
            save_image(stored, "gray_orientation_6.tif", exif=exif)


def write_tiff_layouts(bilevel: Image.Image) -> None:
    save_image(bilevel, "bilevel_white_is_zero.tif", tiffinfo={262: 0})
    for source, name, options in (
        ("gray_rgb", "gray_planar", "-p separate -r 7 -c lzw:2"),
        ("gray_rgba", "gray_tiled", "-t -w 16 -l 16 -c zip:2"),
        ("gray_16bit", "gray_big_endian", "-B -r 5 -c lzw:2"),
        ("gray_rgb", "gray_lossy_jpeg_strips", "-r 16 -c jpeg:95"),
        ("gray_rgb", "gray_lossy_jpeg_tiles", "-t -w 16 -l 16 -c jpeg:95"),
        ("bilevel_white_is_zero", "bilevel_fax", "-r 10 -f lsb2msb -c g4"),
        ("bilevel_white_is_zero", "bilevel_group3_strips", "-r 10 -c g3"),
        ("bilevel_white_is_zero", "bilevel_group3_fill", "-r 10 -f lsb2msb -c g3:fill"),
        ("gray_rgb", "gray_bigtiff", "-8 -B -r 5"),
    ):
        subprocess.run(["tiffcp", *options.split(), f"{source}.tif", f"{name}.tif"], cwd=OUTPUT_DIRECTORY, check=True)


def write_color_files() -> None:
    """The picture is 150x100, because HEIC needs a width of 128."""
    color = Image.new("RGB", (150, 100), (250, 250, 250))
    ImageDraw.Draw(color).polygon([(10, 10), (90, 20), (40, 80)], fill=(200, 40, 60))
    ImageDraw.Draw(color).ellipse((100, 50, 140, 90), fill=(20, 90, 170))
    save_image(color, "color.png")
    save_image(color, "color_lossy.jpg", quality=95)
    save_image(color, "color_lossy_restart.jpg", quality=95, subsampling="4:2:2", restart_marker_blocks=5, optimize=True)
    save_image(color, "color_lossy.webp", quality=95)
    save_image(color.convert("CMYK"), "color_cmyk.tif", compression="tiff_lzw")
    save_image(color.convert("YCbCr"), "color_lossy_ycbcr.tif", compression="tiff_lzw")
    for mode in ("RGB", "CMYK"):
        save_image(color.convert(mode), f"color_lossy_jpeg_{mode.lower()}.tif", compression="jpeg", quality=95)
    transpose = Image.Transpose
    for stored, command in (
        (color, "heif-enc -q 80 stored.png -o color_lossy.heic"),
        (color, "heif-enc -q 80 --full_range_flag 0 stored.png -o color_lossy_video_range.heic"),
        (color, "convert stored.png PNG48:stored.png && heif-enc -q 80 -b 10 stored.png -o color_lossy_10bit.heic"),
        (color, "avifenc stored.png color_lossy.avif"),
        (color, "avifenc -d 10 -y 420 -r limited stored.png color_lossy_10bit.avif"),
        (ImageOps.expand(color, (10, 4, 30, 20)), "avifenc --crop 10,4,150,100 stored.png color_lossy_cropped.avif"),
        (color.transpose(transpose.ROTATE_270), "avifenc --irot 1 stored.png color_lossy_rotated.avif"),
        (color.transpose(transpose.TRANSPOSE), "avifenc --irot 1 --imir 0 stored.png color_lossy_transposed.avif"),
        (color.transpose(transpose.FLIP_LEFT_RIGHT), "avifenc --imir 1 stored.png color_lossy_mirrored.avif"),
        (color, "convert stored.png -type Palette -compress RLE BMP3:color_rle.bmp"),
        (draw_sketch(170), "convert stored.png -type TrueColor -define bmp:subtype=RGB565 gray_lossy_565.bmp"),
        (draw_sketch(170), "convert stored.png -type TrueColorAlpha gray_version_5.bmp"),
    ):
        save_image(stored, "stored.png")
        subprocess.run(command, shell=True, cwd=OUTPUT_DIRECTORY, check=True, stdout=subprocess.DEVNULL)
    (OUTPUT_DIRECTORY / "stored.png").unlink()


def write_rotatable_heic() -> None:
    """Both sides exceed the decoder's least width."""
    stored = OUTPUT_DIRECTORY.parent / "stored.png"
    draw_sketch(170).convert("RGB").resize((192, 160)).save(stored)
    subprocess.run(["heif-enc", "-q", "30", stored, "-o", stored.with_name("rotatable.heic")], check=True)
    stored.unlink()


def write_sampling_variants() -> None:
    """Writes valid JPEG files whose sampling factors Go's image/jpeg refuses."""
    with Image.open(OUTPUT_DIRECTORY / "color.png") as original:
        picture = original.convert("RGB")
    source = io.BytesIO()
    picture.save(source, "PPM")
    for name, command in {
        "subsampled_ycck": "convert ppm:- -colorspace CMYK -sampling-factor 2x2 -strip jpg:-",
        "factor_3": "cjpeg -quality 95 -sample 3x2 -progressive",
        "tall_luma": "cjpeg -quality 95 -sample 1x4,1x2,1x2",
        "subsampled_luma": "cjpeg -quality 95 -sample 1x1,2x2,2x1",
        "subsampled_rgb": "cjpeg -quality 95 -rgb -sample 2x2 -progressive -restart 1",
    }.items():
        result = subprocess.run(command.split(), input=source.getvalue(), stdout=subprocess.PIPE, check=True)
        (OUTPUT_DIRECTORY / f"color_lossy_{name}.jpg").write_bytes(result.stdout)


def write_progressive_files() -> None:
    """Writes a subsampled baseline file to progressive/, and lossless conversions of it with restart markers."""
    directory = OUTPUT_DIRECTORY.with_name("progressive")
    directory.mkdir(exist_ok=True)
    picture = Image.open(OUTPUT_DIRECTORY / "color.png").resize((53, 37), Image.Resampling.NEAREST)
    picture.save(directory / "baseline.jpg", quality=90)
    separate_scans = b"0: 0 0 0 1; 1 2: 0 0 0 0; 0: 1 63 0 0; 1: 1 63 0 0; 2: 1 63 0 0; 0: 0 0 1 0;"
    for name, options in {
        "restart_rows": ["-progressive", "-restart", "1"],
        "restart_blocks": ["-progressive", "-restart", "5B"],
        "restart_separate_dc": ["-scans", "/dev/stdin", "-restart", "1"],
    }.items():
        command = ["jpegtran", *options, "-outfile", directory / f"{name}.jpg", directory / "baseline.jpg"]
        subprocess.run(command, input=separate_scans, check=True)
    source = io.BytesIO()
    picture.convert("RGB").save(source, "PPM")
    baseline = directory / "tall_chroma_baseline.jpg"
    subprocess.run(["cjpeg", "-sample", "2x2,1x2,1x2", "-outfile", baseline], input=source.getvalue(), check=True)
    single_scans = b"0: 0 0 0 0; 1: 0 0 0 0; 2: 0 0 0 0; 0: 1 63 0 0; 1: 1 63 0 0; 2: 1 63 0 0;"
    for name, options in {"tall_chroma": ["-progressive"], "tall_chroma_separate_dc": ["-scans", "/dev/stdin"]}.items():
        command = ["jpegtran", *options, "-restart", "1", "-outfile", directory / f"{name}.jpg", baseline]
        subprocess.run(command, input=single_scans, check=True)
    write_scan_variants(directory)


def write_scan_variants(directory: Path) -> None:
    """Writes lossless conversions with restart markers, and with scans of one component."""
    contrast = Image.open(directory / "baseline.jpg")
    contrast.paste((0, 0, 0), (0, 0, 16, 16))
    contrast.paste((255, 255, 255), (16, 16, 32, 32))
    contrast.save(directory / "contrast_baseline.jpg", quality=60)
    ac_scans = "0: 1 63 0 0; 1: 1 63 0 0; 2: 1 63 0 0;"
    refinements = "".join(f"{index}: 0 0 {bit} {bit - 1};" for bit in (3, 2, 1) for index in range(3))
    for name, baseline_name, scans in [
        ("sequential", "baseline", "0; 1; 2;"),
        ("tall_chroma_sequential", "tall_chroma_baseline", "0; 1; 2;"),
        ("tall_chroma_partly_interleaved", "tall_chroma_baseline", "0; 1 2;"),
        ("separate_refinement", "baseline", "0 1 2: 0 0 0 3;" + ac_scans + refinements),
        ("contrast_separate_refinement", "contrast_baseline", "0 1 2: 0 0 0 3;" + ac_scans + refinements),
        ("interleaved_refinement", "baseline", "0: 0 0 0 1; 1 2: 0 0 0 1;" + ac_scans + "0 1 2: 0 0 1 0;"),
    ]:
        command = ["jpegtran", "-scans", "/dev/stdin", "-restart", "1", "-outfile", directory / f"{name}.jpg"]
        subprocess.run([*command, directory / f"{baseline_name}.jpg"], input=scans.encode(), check=True)


def write_flat_file() -> None:
    """Writes a valid file whose flat area is coded as a long run of zeros to progressive/."""
    page = Image.new("L", (512, 512), 255)
    page.paste(Image.open(OUTPUT_DIRECTORY / "color.png").convert("L").resize((128, 128)), (384, 384))
    page.save(OUTPUT_DIRECTORY.with_name("progressive") / "flat_baseline.jpg", quality=95, optimize=True)


def write_files() -> None:
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    gray, bilevel = draw_sketch(170), draw_sketch(255).convert("1")
    transparent = Image.new("RGBA", gray.size)
    transparent.putalpha(gray.point(lambda value: 255 - value))
    save_image(gray, "gray.png")
    save_image(bilevel, "bilevel.png")
    write_png_files(gray, transparent)
    write_oriented_files(gray)
    for mode in ("RGB", "CMYK"):
        save_image(gray.convert(mode), f"gray_lossy_{mode.lower()}.jpg", quality=95)
    save_image(gray.convert("RGB"), "gray_lossy_progressive.jpg", quality=95, progressive=True)
    for compression in ("raw", "tiff_lzw", "tiff_adobe_deflate", "packbits"):
        save_image(gray, f"gray_{compression}.tif", compression=compression)
    for mode in ("RGB", "P", "CMYK"):
        save_image(gray.convert(mode), f"gray_{mode.lower()}.tif", compression="tiff_lzw")
    for mode in ("RGBA", "LA"):
        save_image(transparent.convert(mode), f"gray_{mode.lower()}.tif", compression="tiff_lzw")
    for mode in ("L", "RGB", "YCbCr", "CMYK"):
        save_image(gray.convert(mode), f"gray_lossy_jpeg_{mode.lower()}.tif", compression="jpeg", quality=95)
    save_image(Image.fromarray(np.asarray(gray).astype(np.uint16) * 257), "gray_16bit.tif", compression="tiff_lzw")
    for compression in ("raw", "group3", "group4", "tiff_ccitt"):
        save_image(bilevel, f"bilevel_{compression}.tif", compression=compression)
    save_image(gray, "gray_lossless.webp", lossless=True)
    save_image(transparent, "gray_alpha.webp", lossless=True)
    save_image(gray, "gray_lossy.webp", quality=95)
    save_image(transparent, "gray_lossy_alpha.webp", quality=95)
    for mode in ("L", "RGB", "RGBA"):
        save_image(gray.convert(mode), f"gray_{mode.lower()}.bmp")
    save_image(bilevel, "bilevel_1bit.bmp")
    write_tiff_layouts(bilevel)
    write_color_files()
    write_sampling_variants()
    write_progressive_files()
    write_flat_file()
    write_rotatable_heic()


if __name__ == "__main__":
    write_files()
