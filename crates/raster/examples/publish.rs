//! Publishes a huge Zarr of stand-in chunks, as 400 painters would: all that publishing costs beyond its encoding.
//!
//! `publish OUT.zarr SIDE`, for benches/object_store.py.

use std::error::Error;

use seamline_publish::{Draft, Log, Terms};
use seamline_raster::{Content, MapDraft, Output, Product, Provenance, rects};
use seamline_store::side_by_side;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, side] = &std::env::args().collect::<Vec<_>>()[..] else { return Err("give OUT.zarr SIDE".into()) };
    let (side, (georef, legend)) = (side.parse()?, Default::default());
    let product =
        Product { height: side, width: side, content: Content::Labels(180), has_holes: false, georef, legend };
    let [_, _, chunk] = product.layout();
    let mut draft = Draft::new(Log::read(name.as_ref())?, Terms::default());
    draft.claim(draft.log.position())?;
    let mut map = MapDraft::new(Output::named(name, product)?, draft)?;
    map.begin()?;
    let chunks = map.missing_pieces()?.into_iter().flat_map(|piece| rects::parts(piece, chunk, chunk));
    let paths = chunks.map(|it| format!("labels/{}.{}", it.top / chunk as u64, it.left / chunk as u64));
    side_by_side(&Vec::from_iter(paths), 1600, |path| map.draft.put_chunk(path.clone(), "stand-in".into()))?;
    map.draft.commit(&map.prepare(&Provenance::new())?, &|_| Ok(()))?;
    Ok(())
}
