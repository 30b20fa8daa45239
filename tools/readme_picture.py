"""Adds captions and a legend to the first two scenes of docs/pictures/learned-maps.png, for the README.

That picture comes from `benches/learning_maps.py network --picture`. This one goes to docs/pictures/dubai.png.
"""
from pathlib import Path

from PIL import Image, ImageDraw, ImageFont

PICTURES = Path(__file__).resolve().parent.parent / "docs/pictures"
PANEL = 404
MARGIN = 56
SCENES = 2
# Each caption, and the column that it has in the benchmark's picture.
COLUMNS = {"Image": 0, "U-Net": 2, "U-Net + smoothing filter": 3, "U-Net + Seamline": 4, "Drawn by hand": 1}
CLASSES = {"building": (190, 60, 60), "land": (226, 208, 164), "road": (70, 70, 80), "vegetation": (70, 160, 70), "water": (70, 130, 210)}


def main():
    maps = Image.open(PICTURES / "learned-maps.png").convert("RGB")
    height = SCENES * PANEL
    picture = Image.new("RGB", (maps.width, height + 2 * MARGIN), "white")
    pen = ImageDraw.Draw(picture)
    font = ImageFont.load_default(30)
    for place, (caption, column) in enumerate(COLUMNS.items()):
        picture.paste(maps.crop((column * PANEL, 0, (column + 1) * PANEL, height)), (place * PANEL, MARGIN))
        pen.text(((place + 0.5) * PANEL, MARGIN / 2), caption, "black", font, anchor="mm")

    left = 1.8 * PANEL
    middle = height + 1.5 * MARGIN
    for name, colour in CLASSES.items():
        pen.rectangle((left, middle - 14, left + 28, middle + 14), colour)
        pen.text((left + 38, middle), name, "black", font, anchor="lm")
        left += pen.textlength(name, font) + 90
    picture.quantize(256, method=Image.Quantize.MAXCOVERAGE).save(PICTURES / "dubai.png", optimize=True)


if __name__ == "__main__":
    main()
