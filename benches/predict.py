"""`seamline.predict` against the bare network on the same windows, on a CPU or a GPU.

    python benches/predict.py --onnx unet180.onnx --image photograph.jpg [--side 2048]
    python benches/predict.py --cuda [--classes 180] [--side 16384]

On a CPU both use one thread, and the figure is CPU time. On a GPU it is wall time, with a U-Net of random weights.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import seamline

WINDOW, HALO = 512, 64
SIDE = WINDOW + 2 * HALO


def on_cpu(path: Path) -> tuple[Any, Callable[[Any, int], None]]:
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options)

    def bare(window: Any, count: int) -> None:
        for _ in range(count):
            session.run(None, {session.get_inputs()[0].name: window[None]})

    return session, bare


def on_gpu(classes: int) -> tuple[Any, Callable[[Any, int], None]]:
    import torch
    from torch import nn

    def block(before: int, after: int) -> nn.Module:
        layers = [nn.Conv2d(before, after, 3, padding=1), nn.ReLU(), nn.Conv2d(after, after, 3, padding=1), nn.ReLU()]
        return nn.Sequential(*layers)

    class UNet(nn.Module):
        def __init__(self) -> None:
            super().__init__()
            widths = [32, 64, 128, 256]
            self.down = nn.ModuleList(map(block, [3, *widths], widths))
            self.up = nn.ModuleList(block(3 * width, width) for width in widths[-2::-1])
            self.head = nn.Conv2d(widths[0], classes, 1)

        def forward(self, x: Any) -> Any:
            x, skipped = x / 64 - 2, []
            for depth, down in enumerate(self.down):
                skipped.append(x := down(nn.functional.max_pool2d(x, 2) if depth else x))
            for up, skip in zip(self.up, skipped[-2::-1], strict=True):
                x = up(torch.cat([nn.functional.interpolate(x, scale_factor=2), skip], 1))
            return 200 * self.head(x)

    torch.manual_seed(0)
    network = UNet().eval().to("cuda", torch.float16)

    def bare(window: Any, count: int) -> None:
        batch = torch.from_numpy(window).to("cuda", torch.float16).expand(8, -1, -1, -1).contiguous()
        with torch.inference_mode():
            for _ in range(-(-count // 8)):
                network(batch)
        torch.cuda.synchronize()

    return network, bare


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("--onnx", type=Path)
    cli.add_argument("--cuda", action="store_true")
    cli.add_argument("--image", type=Path, help="a picture, which is repeated; by default smooth noise")
    cli.add_argument("--classes", type=int, default=180)
    cli.add_argument("--side", type=int, default=2048)
    cli.add_argument("--runs", type=int, default=3)
    given = cli.parse_args()

    from PIL import Image

    noise = Image.fromarray(np.random.default_rng(0).integers(0, 256, (64, 64, 3), np.uint8)).resize((1024, 1024))
    scene = np.asarray(Image.open(given.image).convert("RGB") if given.image else noise).transpose(2, 0, 1)
    image = np.pad(scene, [(0, 0), (0, given.side), (0, given.side)], "symmetric")[:, : given.side, : given.side]
    network, bare = on_gpu(given.classes) if given.cuda else on_cpu(given.onnx)
    clock = time.perf_counter if given.cuda else time.process_time
    window, count = np.ascontiguousarray(image[:, :SIDE, :SIDE], np.float32), (-(-given.side // WINDOW)) ** 2
    bare(window, 1)

    print("bare ns a pixel | predict | ratio | stored bytes a pixel")
    for _ in range(given.runs):
        with tempfile.TemporaryDirectory() as folder:
            began = clock()
            bare(window, count)
            between = clock()
            seamline.predict(network, image, f"{folder}/p.zarr", workers=None if given.cuda else 1, progress=False)
            seconds = between - began, clock() - between
            stored = sum(os.path.getsize(path) for path in Path(folder).rglob("*") if path.is_file())
        alone, whole = (1e9 * it / given.side**2 for it in seconds)
        print(f"{alone:.1f} | {whole:.1f} | {whole / alone:.2f} | {stored / given.side**2:.1f}", flush=True)


if __name__ == "__main__":
    main()
