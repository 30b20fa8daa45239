"""Shows what labeling did to the image of landsat.py:  python examples/compare.py FOLDER LABELS.tif PICTURE.png

Prints how much of the held-out scenes is right before and after, and draws the two beside the image.
"""
import sys
from pathlib import Path

import numpy as np
import rasterio
from PIL import Image, ImageColor, ImageDraw, ImageFont

from landsat import CLASSES, UNLABELED, scenes

MARGIN, CAPTION = 8, 30


def read(path):
    with rasterio.open(path) as raster:
        return raster.read()


def accuracy(labels, folder):
    held_out = {name: window for name, window in scenes().items() if name.startswith("held-out")}
    truth = np.concatenate([read(folder / name / "annotations.tif").ravel() for name in held_out])
    found = np.concatenate([labels[window.toslices()].ravel() for window in held_out.values()])
    return (found == truth)[truth != UNLABELED].mean()


def photograph(bands, has_data):
    """Red, green and blue, each stretched between its 2nd and 98th percentile."""
    colours = np.moveaxis(bands[[2, 1, 0]], 0, -1).astype(float)
    low, high = np.percentile(colours[has_data], [2, 98], axis=0)
    return np.uint8(255 * np.clip((colours - low) / (high - low), 0, 1) ** 0.7)


def paint(labels):
    return np.uint8([ImageColor.getrgb(colour) for colour in CLASSES.values()]).take(labels, 0, mode="clip")


def draw(panels, has_data):
    height, width = has_data.shape
    picture = Image.new("RGB", (len(panels) * (width + MARGIN), height + 2 * CAPTION), "white")
    pen, font = ImageDraw.Draw(picture), ImageFont.load_default(18)
    for i, (caption, colours) in enumerate(panels.items()):
        left = i * (width + MARGIN)
        picture.paste(Image.fromarray(colours), (left, CAPTION), Image.fromarray(has_data))
        pen.text((left + width / 2, CAPTION), caption, "black", font, anchor="ms")
    for i, (name, colour) in enumerate(CLASSES.items()):
        left, top = width + 4 * MARGIN + 130 * i, height + CAPTION
        pen.rectangle((left, top, left + 18, top + 18), colour)
        pen.text((left + 24, top + 9), name, "black", font, anchor="lm")
    return picture


def main(folder, labels, picture):
    bands, before, after = read(folder / "mosaic.vrt"), read(folder / "probabilities.tif").argmax(0), read(labels)[0]
    has_data = bands.all(0)
    panels = {"Landsat 7": photograph(bands, has_data), "Each pixel alone": paint(before), "Seamline": paint(after)}
    draw(panels, has_data).save(picture, optimize=True)
    print(f"right in the held-out scenes: {accuracy(before, folder):.1%} before, {accuracy(after, folder):.1%} after")
    print(f"wrote {picture}")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:])) if len(sys.argv) == 4 else sys.exit(__doc__)
