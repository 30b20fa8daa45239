from make_data import *
def one(place, part):
    image, truth = annotated.dubai_scene(f"tile{place}", f"00{part}")
    given = list(Path(os.environ["SEAMLINE_TEST_DATA"]).glob(f"dubai-network/*/tile{place}_part00{part}.logits.tif"))
    e = rasterio.open(given[0]).read().transpose(1, 2, 0) if given else stored(logits(image))
    save(f"dubai/{place}{part}", features=(e/8).astype(np.float16), annotations=truth, guide=image)
    if True:
        dark=(0.8*image).astype(np.uint8)
        save(f"dubai/{place}{part}d", features=(stored(logits(dark))/8).astype(np.float16), annotations=truth, guide=dark)
with Pool(4) as p: p.starmap(one, [(a,b) for a in "1346" for b in "3467"])
