//! Catalogues of files: STAC items, the static catalogues that link to them, and tile indexes in GeoJSON.
//!
//! Only the process that describes a raster reads one. Its files then go into the manifests of ordinary mosaics.

mod bands;
mod item;

use std::collections::BTreeSet;
use std::path::{Component, PathBuf};

use seamline_io::memory::Reservation;
use seamline_model::{InputError, Rect};
use seamline_store::Place;
use serde_json::Value;

use super::Header;
use super::vrt::named_in;
use super::warp::fitting::{Way, turns};
use crate::{Georef, manifest, side_by_side};
pub(super) use item::Item;

const ENDINGS: [&str; 5] = [".json", ".geojson", ".ndjson", ".jsonl", ".geojsonl"];

const DOCUMENTS_AT_ONCE: usize = 32;

/// The memory of an item or a link, besides its name.
const ENTRY_BYTES: u64 = 1024;

/// A footprint is believed to within this part of its size.
const FOOTPRINT_ERROR: f64 = 1.0 / 16.0;

/// What one document holds.
#[derive(Default)]
struct Found {
    items: Vec<Item>,
    links: Vec<Place>,
}

/// Whether a name is meant as a catalogue's.
pub fn is_named(name: &str) -> bool {
    ENDINGS.iter().any(|ending| name.to_ascii_lowercase().ends_with(ending))
}

/// The files of the asset with this key, or of each item's only raster, from the lowest up.
pub(super) fn read(root: &Place, asset: Option<&str>) -> Result<Vec<Item>, InputError> {
    let (mut items, mut waiting, mut seen) = (Vec::new(), vec![root.clone()], BTreeSet::from([root.to_string()]));
    let mut reservation = Reservation::default();
    while !waiting.is_empty() {
        let found = side_by_side(&waiting, DOCUMENTS_AT_ONCE, |place| read_document(place, root, asset))?;
        waiting.clear();
        for Found { items: own, links } in found {
            let mut names = own.iter().map(|item| &item.file.place).chain(&links);
            names.try_for_each(|name| reservation.grow(name.to_string().len() as u64 + ENTRY_BYTES, root))?;
            for mut item in own {
                // A million items may each name the same 180 bands.
                if let Some(last) = items.last().filter(|last: &&Item| last.file.stated == item.file.stated) {
                    item.file.stated = last.file.stated.clone();
                }
                items.push(item);
            }
            waiting.extend(links.into_iter().filter(|link| seen.insert(link.to_string())));
        }
    }
    if items.is_empty() {
        return Err(root.invalid("it has no items; give STAC items, a catalogue that links to some, or a tile index"));
    }
    items.sort_by_cached_key(|item| (item.time, item.id.clone(), item.file.place.to_string().replace('/', "\0")));
    items.dedup_by(|item, earlier| item.file.place == earlier.file.place);
    Ok(items)
}

fn read_document(place: &Place, root: &Place, asset: Option<&str>) -> Result<Found, InputError> {
    if crate::Format::of(&place.to_string()).is_some() {
        return Err(place.invalid("it is a raster, and has no assets; leave out --asset or --guide-asset"));
    }
    let missing = || match place == root {
        true => place.invalid("there is no such catalogue; check the name"),
        false => place.invalid(format!("it is missing, though {root} leads to it; mend that link")),
    };
    let text = place.text()?.ok_or_else(missing)?;
    let decoded = seamline_io::text::decode(place, &text.bytes)?;
    let values = serde_json::Deserializer::from_str(&decoded).into_iter::<Value>().collect::<Result<Vec<_>, _>>();
    let values =
        values.map_err(|why| place.invalid(format!("it is not JSON: {why}; give STAC items or a catalogue")))?;
    let mut found = Found::default();
    match &values[..] {
        [Value::Array(items)] => found.add_items(place, items, &Value::Null, asset)?,
        [only] if only["type"] == "Feature" => found.items.push(Item::of(only, place, true, &Value::Null, asset)?),
        [only] => found.add_collection(place, only, asset)?,
        items => found.add_items(place, items, &Value::Null, asset)?,
    }
    Ok(found)
}

impl Found {
    fn add_items(
        &mut self,
        place: &Place,
        items: &[Value],
        crs: &Value,
        asset: Option<&str>,
    ) -> Result<(), InputError> {
        items.iter().try_for_each(|item| Item::of(item, place, false, crs, asset).map(|item| self.items.push(item)))
    }

    fn add_collection(&mut self, place: &Place, collection: &Value, asset: Option<&str>) -> Result<(), InputError> {
        let links = collection["links"].as_array().map_or(&[][..], Vec::as_slice);
        let has = |relations: &[&str]| links.iter().any(|link| relations.iter().any(|wanted| link["rel"] == *wanted));
        let followed: &[&str] = match collection["features"].as_array() {
            Some(items) => self.add_items(place, items, &collection["crs"], asset).map(|()| &["next"])?,
            None if has(&["child", "item"]) => &["child", "item", "next"],
            None if collection["links"].is_array() => &["items"],
            None => return Err(place.invalid("it is no STAC item, collection or catalogue, and no tile index")),
        };
        for link in links.iter().filter(|link| followed.iter().any(|wanted| link["rel"] == *wanted)) {
            let href = link["href"].as_str().ok_or_else(|| place.invalid("one of its links has no href; mend that"))?;
            if link["rel"] == "next" && (href.contains('?') || link["method"] == "POST") {
                let fix = "save all its items in one file, as pystac-client's item_collection() gives them";
                return Err(place.invalid(format!("it is only one page of a search; {fix}")));
            }
            self.links.push(resolve(place, href).map_err(|why| place.invalid(why))?);
        }
        Ok(())
    }
}

/// What a document means by an href. As in a VRT, one that is far away cannot name a file on this machine.
fn resolve(document: &Place, href: &str) -> Result<Place, String> {
    let path = url::Url::parse(href).ok().filter(|url| url.scheme() == "file").and_then(|url| url.to_file_path().ok());
    let place = match path {
        Some(path) => named_in(document, &path.to_string_lossy(), true)?,
        // A URL is kept and shown, so one with a query must be refused here too.
        None if matches!(document, Place::Url(_)) => Place::parse(&named_in(document, href, true)?.to_string())?,
        None => named_in(document, href, true)?,
    };
    let Place::Path(path) = place else { return Ok(place) };
    let mut plain = PathBuf::new();
    path.components().for_each(|part| if part == Component::ParentDir { _ = plain.pop() } else { plain.push(part) });
    Ok(Place::Path(plain))
}

/// Leaves out the items whose footprints lie far from some pixels of a grid. Where that is in doubt, an item stays.
pub(super) fn keep_near(items: &mut Vec<Item>, grid: &Header, rect: Rect) {
    if !grid.is_placed() || grid.georef.to_text().is_none() {
        return;
    }
    let (rect, mut regions) = (rect.grown(manifest::REACH, grid.extent()), Vec::<(Georef, _)>::new());
    items.retain(|item| {
        let Some((crs, [least, most])) = &item.footprint else { return true };
        if regions.iter().all(|(known, _)| known != crs) {
            let way = Way::new(grid, crs).ok();
            regions.push((crs.clone(), way.and_then(|way| Some((way.limits(grid, rect, None)?, way.period())))));
        }
        let (_, region) = regions.iter().find(|(known, _)| known == crs).expect("it has been put in");
        let Some(([low, high], period)) = *region else { return true };
        let margin = |axis: usize| FOOTPRINT_ERROR * (most[axis] - least[axis] + high[axis] - low[axis]);
        let meets = |axis: usize, turn: f64| {
            least[axis] + turn - margin(axis) <= high[axis] && low[axis] <= most[axis] + turn + margin(axis)
        };
        // A region around a pole has every longitude, and its outline does not reach its highest latitude.
        let is_polar = period.is_some_and(|period| high[0] - low[0] > period / 2.0);
        is_polar || (meets(1, 0.0) && turns(period).any(|turn| meets(0, turn)))
    });
}
