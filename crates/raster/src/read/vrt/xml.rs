//! The plain mosaics among GDAL's VRTs: windows of GeoTIFFs, laid side by side or stacked as bands, pixel for pixel.

use std::collections::HashMap;

use roxmltree::Node;
use seamline_io::memory::{self, Reservation};
use seamline_model::{InputError, Rect};

use super::named_in;
use super::nested::not_plain;
use super::plan::{Bands, Piece, Plan};
use super::stream::{Parts, SourceElement};
use crate::place::Place;
use crate::read::xml::{children, document, number, numbers, text_of};
use crate::read::{Header, SIDE_MAX, is_true_alpha};
use crate::{Georef, Nodata};

/// What would make a source's values other than those in its file.
const ARITHMETIC: [&str; 5] = ["ScaleOffset", "ScaleRatio", "LUT", "Exponent", "ColorTableComponent"];

pub(super) fn parse(parts: Parts, place: &Place) -> Result<Plan, InputError> {
    let skeleton = String::from_utf8_lossy(&parts.skeleton);
    let (mut plan, types) = empty_plan(&skeleton, &parts.sources).map_err(|why| not_plain(place, &why))?;
    plan.header.check(place)?;
    // Sources that differ in nothing that counts make one piece.
    let mut known = HashMap::new();
    for source in &parts.sources {
        let bands: Bands = source.bands.iter().filter(|&(_, to)| to < plan.header.bands).collect();
        if bands.count() == 0 {
            continue;
        }
        let _reservation = memory::reserve(memory::parsed_bytes(&source.text), place)?;
        let found = with_root(source, |source| {
            let mut own_types: Vec<&str> = bands.iter().map(|(_, to)| &*types[to]).collect();
            own_types.dedup();
            own_types.into_iter().try_for_each(|of_band| check_type(source, of_band))?;
            piece(source, bands, place, &plan.header)
        });
        let Some(piece) = found.map_err(|why| not_plain(place, &why))? else { continue };
        let Rect { top, left, height, width } = piece.rect;
        let index =
            *known.entry((piece.place.to_string(), top, left, height, width, piece.shift)).or_insert(plan.pieces.len());
        match plan.pieces.get_mut(index) {
            Some(same) => {
                plan.reservation.grow(piece.bytes(), place)?;
                piece.bands.iter().for_each(|(from, to)| _ = same.bands.push(from, to));
            }
            None => plan.push(piece, place)?,
        }
    }
    Ok(plan)
}

fn with_root<T>(source: &SourceElement, look: impl FnOnce(Node) -> Result<T, String>) -> Result<T, String> {
    look(document(&String::from_utf8_lossy(&source.text))?.root_element())
}

/// All but the pieces, and the type of each band.
fn empty_plan(skeleton: &str, sources: &[SourceElement]) -> Result<(Plan, Vec<String>), String> {
    let document = document(skeleton)?;
    let root = document.root_element();
    let mut bands: Vec<_> = children(root, "VRTRasterBand").collect();
    if let Some(kind) = bands
        .iter()
        .chain([&root])
        .find_map(|node| node.attribute("subClass").filter(|it| *it != "VRTSourcedRasterBand"))
    {
        return Err(format!("it is a {kind}"));
    }
    let is_byte = bands.iter().all(|&band| data_type(band) == "Byte");
    leave_out_masks(sources, &mut bands, is_byte)?;
    let transform =
        text_of(root, "GeoTransform").map(|text| numbers(text).ok_or("its GeoTransform is not six numbers"));
    let header = Header {
        height: number(root.attribute("rasterYSize"))?.ok_or("it has no rasterYSize")?,
        width: number(root.attribute("rasterXSize"))?.ok_or("it has no rasterXSize")?,
        bands: bands.len(),
        is_byte,
        is_whole: bands.iter().all(|&band| !data_type(band).contains("Float")),
        has_holes: true,
        georef: Georef { transform: transform.transpose()?, crs: text_of(root, "SRS").map(str::to_owned), keys: None }
            .finite(),
        names: bands.iter().map(|&band| text_of(band, "Description").unwrap_or_default().to_owned()).collect(),
    };
    // Where the bands differ, each file's own value counts.
    let declared = |band: &Node| number(text_of(*band, "NoDataValue")).map(|value| Nodata::declared(value, is_byte));
    let mut nodata = bands.iter().map(declared).collect::<Result<Vec<_>, _>>()?;
    nodata.dedup();
    let nodata = if let [shared] = nodata[..] { shared } else { Nodata::Unset };

    let mut scales = Vec::new();
    for &band in &bands {
        scales.push([number(text_of(band, "Scale"))?.unwrap_or(1.0), number(text_of(band, "Offset"))?.unwrap_or(0.0)]);
    }
    let plan = Plan { header, scales, nodata, pieces: Vec::new(), reservation: Reservation::default() };
    Ok((plan, bands.into_iter().map(|band| data_type(band).to_owned()).collect()))
}

fn data_type<'a>(band: Node<'a, '_>) -> &'a str {
    band.attribute("dataType").unwrap_or("Byte")
}

/// Each file's own mask and alpha count anyway, and so does a gap between files. A VRT's masks must say no more than that.
fn leave_out_masks(sources: &[SourceElement], bands: &mut Vec<Node>, is_byte: bool) -> Result<(), String> {
    let is_files_mask = |source: Node| text_of(source, "SourceBand").is_some_and(|band| band.starts_with("mask"));
    for source in sources.iter().filter(|source| source.is_in_a_mask_band) {
        if !with_root(source, |source| Ok(is_files_mask(source)))? {
            return Err("it makes a mask of a band".into());
        }
    }
    if bands.last().is_none_or(|&band| text_of(band, "ColorInterp") != Some("Alpha")) {
        return Ok(());
    }
    // `gdalbuildvrt -addalpha` paints a constant wherever there is a file.
    let mut is_derived = true;
    for source in sources.iter().filter(|source| source.bands.iter().any(|(_, to)| to + 1 == bands.len())) {
        is_derived &= with_root(source, |it| Ok(is_files_mask(it) || text_of(it, "ScaleRatio") == Some("0")))?;
    }
    if is_derived || is_true_alpha(bands.len(), is_byte) {
        bands.pop();
    }
    Ok(())
}

/// GDAL rounds and clips a source's values to the type of their band.
fn check_type(source: Node, of_band: &str) -> Result<(), String> {
    let Some(own) = children(source, "SourceProperties").find_map(|node| node.attribute("DataType")) else {
        return Ok(());
    };
    let bits = |kind: &str| kind.trim_start_matches(char::is_alphabetic).parse().unwrap_or(8);
    let is_wider = !own.starts_with("Float")
        && bits(of_band) > bits(own)
        && (of_band.starts_with("Int") || !own.starts_with("Int"));
    if own == of_band || of_band.starts_with("Float") || is_wider {
        Ok(())
    } else {
        Err(format!("it turns {own} into {of_band}"))
    }
}

/// The piece of a source, unless it lies outside the mosaic.
fn piece(source: Node, bands: Bands, vrt: &Place, header: &Header) -> Result<Option<Piece>, String> {
    let kind = source.tag_name().name();
    if let Some(what) = ARITHMETIC.into_iter().find(|name| children(source, name).next().is_some()) {
        return Err(format!("a source has a {what}"));
    } else if !["SimpleSource", "ComplexSource"].contains(&kind) {
        return Err(format!("it has a {kind}"));
    }
    let file = children(source, "SourceFilename").next().ok_or("a source has no SourceFilename")?;
    let name = file.text().unwrap_or_default().trim();
    let place = named_in(vrt, name, file.attribute("relativeToVRT") == Some("1"))?;
    if let Some(band) = text_of(source, "SourceBand") {
        return Err(format!("it has {band:?} where a band's number belongs"));
    }

    let extent = header.extent();
    let whole = [0, 0, extent.height as i64, extent.width as i64];
    let from = window(source, "SrcRect", name)?.unwrap_or(whole);
    let to = window(source, "DstRect", name)?.unwrap_or(whole);
    if from[2..] != to[2..] {
        return Err(format!("{name} is on a different grid: its pixels are of another size"));
    }
    let shift = [from[0] - to[0], from[1] - to[1]];
    let (top, left) = (to[0].max(-shift[0]).max(0), to[1].max(-shift[1]).max(0));
    let (height, width) = ((to[0] + to[2] - top).max(0) as usize, (to[1] + to[3] - left).max(0) as usize);
    let nodata = Nodata::declared(number(text_of(source, "NODATA"))?, header.is_byte);
    let rect = Rect { top: top as u64, left: left as u64, height, width }.intersection(extent);
    Ok(rect.map(|rect| Piece { place, stamp: None, rect, shift, nodata, bands }))
}

/// Top, left, height and width.
fn window(source: Node, tag: &str, file: &str) -> Result<Option<[i64; 4]>, String> {
    let Some(node) = children(source, tag).next() else { return Ok(None) };
    let mut window = [0; 4];
    for (whole, name) in window.iter_mut().zip(["yOff", "xOff", "ySize", "xSize"]) {
        let value = number::<f64>(node.attribute(name))?.filter(|value| value.abs() <= SIDE_MAX as f64);
        let value = value.ok_or_else(|| format!("a {tag} has no sound {name}"))?;
        if (value - value.round()).abs() > 0.01 {
            return Err(format!("{file} is on a different grid: its {name} is {value} pixels"));
        }
        *whole = value.round() as i64;
    }
    Ok(Some(window))
}
