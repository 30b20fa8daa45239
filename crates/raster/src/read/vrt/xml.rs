//! The plain mosaics among GDAL's VRTs: windows of GeoTIFFs, laid side by side or stacked as bands, pixel for pixel.

use std::collections::HashMap;

use roxmltree::Node;
use seamline_model::Rect;

use crate::place::Place;
use crate::read::xml::{children, document, number, numbers, text_of};
use crate::read::{Header, SIDE_MAX, is_true_alpha};
use crate::{Georef, Nodata};

/// What would make a source's values other than those in its file.
const ARITHMETIC: [&str; 5] = ["ScaleOffset", "ScaleRatio", "LUT", "Exponent", "ColorTableComponent"];

pub(super) struct Vrt {
    pub header: Header,
    pub scales: Vec<[f32; 2]>,
    pub nodata: Nodata,
    /// Later ones lie on top.
    pub pieces: Vec<Piece>,
}

/// Some bands of a window of one file.
#[derive(Clone, Debug)]
pub(super) struct Piece {
    pub place: Place,
    /// The mosaic's pixels that it covers.
    pub rect: Rect,
    /// What to add to a row and a column of the mosaic to get the file's.
    pub shift: [i64; 2],
    pub nodata: Nodata,
    /// Each band of the file that is used, and the band of the mosaic that it fills.
    pub bands: Vec<(usize, usize)>,
}

impl Piece {
    /// The memory that it takes in a list that may be half empty.
    pub fn bytes(&self) -> u64 {
        (2 * size_of::<Piece>() + self.place.to_string().len() + 2 * size_of_val(&self.bands[..])) as u64
    }

    /// Where some of the mosaic's pixels are in the file.
    pub fn in_file(&self, rect: Rect) -> Rect {
        moved(rect, self.shift)
    }
}

pub(super) fn moved(rect: Rect, [down, across]: [i64; 2]) -> Rect {
    Rect { top: rect.top.saturating_add_signed(down), left: rect.left.saturating_add_signed(across), ..rect }
}

pub(super) fn parse(text: &str, place: &Place) -> Result<Vrt, String> {
    let document = document(text)?;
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
    leave_out_masks(root, &mut bands, is_byte)?;
    let transform =
        text_of(root, "GeoTransform").map(|text| numbers(text).ok_or("its GeoTransform is not six numbers"));
    let header = Header {
        height: number(root.attribute("rasterYSize"))?.ok_or("it has no rasterYSize")?,
        width: number(root.attribute("rasterXSize"))?.ok_or("it has no rasterXSize")?,
        bands: bands.len(),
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

    let (mut scales, mut pieces, mut known) = (Vec::new(), Vec::<Piece>::new(), HashMap::new());
    for (band, &node) in bands.iter().enumerate() {
        scales.push([number(text_of(node, "Scale"))?.unwrap_or(1.0), number(text_of(node, "Offset"))?.unwrap_or(0.0)]);
        for source in sources(node) {
            check_type(source, data_type(node))?;
            let Some(piece) = piece(source, band, place, header.extent(), is_byte)? else { continue };
            let Rect { top, left, height, width } = piece.rect;
            let index =
                *known.entry((piece.place.to_string(), top, left, height, width, piece.shift)).or_insert(pieces.len());
            match pieces.get_mut(index) {
                Some(same) => same.bands.extend(piece.bands),
                None => pieces.push(piece),
            }
        }
    }
    Ok(Vrt { header, scales, nodata, pieces })
}

fn data_type<'a>(band: Node<'a, '_>) -> &'a str {
    band.attribute("dataType").unwrap_or("Byte")
}

fn sources<'a, 'x>(band: Node<'a, 'x>) -> impl Iterator<Item = Node<'a, 'x>> {
    band.children().filter(|node| node.tag_name().name().ends_with("Source"))
}

/// Each file's own mask and alpha count anyway, and so does a gap between files. A VRT's masks must say no more than that.
fn leave_out_masks(root: Node, bands: &mut Vec<Node>, is_byte: bool) -> Result<(), String> {
    let is_files_mask = |source| text_of(source, "SourceBand").is_some_and(|band| band.starts_with("mask"));
    let masks = root.descendants().filter(|node| node.has_tag_name("MaskBand"));
    if !masks.flat_map(|mask| children(mask, "VRTRasterBand")).flat_map(sources).all(is_files_mask) {
        return Err("it makes a mask of a band".into());
    }
    let Some(&alpha) = bands.last().filter(|&&band| text_of(band, "ColorInterp") == Some("Alpha")) else {
        return Ok(());
    };
    // `gdalbuildvrt -addalpha` paints a constant wherever there is a file.
    let is_derived = sources(alpha).all(|source| is_files_mask(source) || text_of(source, "ScaleRatio") == Some("0"));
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

/// One band of a piece, unless it lies outside the mosaic.
fn piece(source: Node, band: usize, vrt: &Place, extent: Rect, is_byte: bool) -> Result<Option<Piece>, String> {
    let kind = source.tag_name().name();
    if let Some(what) = ARITHMETIC.into_iter().find(|name| children(source, name).next().is_some()) {
        return Err(format!("a source has a {what}"));
    } else if !["SimpleSource", "ComplexSource"].contains(&kind) {
        return Err(format!("it has a {kind}"));
    }
    let file = children(source, "SourceFilename").next().ok_or("a source has no SourceFilename")?;
    let name = file.text().unwrap_or_default().trim();
    let is_relative = !name.starts_with('/') && !name.contains("://");
    let place = if is_relative && file.attribute("relativeToVRT") == Some("1") {
        vrt.parent().join(name)
    } else {
        Place::parse(name)?
    };
    // Whoever keeps a far mosaic must not choose among this machine's files.
    if let (Place::Url(_), Place::Path(_)) = (vrt, &place) {
        return Err(format!("it names {name}, which is not a URL"));
    }
    let source_band =
        number::<usize>(text_of(source, "SourceBand"))?.unwrap_or(1).checked_sub(1).ok_or("it asks for band 0")?;

    let whole = [0, 0, extent.height as i64, extent.width as i64];
    let (from, to) =
        (window(source, "SrcRect", name)?.unwrap_or(whole), window(source, "DstRect", name)?.unwrap_or(whole));
    if from[2..] != to[2..] {
        return Err(format!("{name} is on a different grid: its pixels are of another size"));
    }
    let shift = [from[0] - to[0], from[1] - to[1]];
    let (top, left) = (to[0].max(-shift[0]).max(0), to[1].max(-shift[1]).max(0));
    let (height, width) = ((to[0] + to[2] - top).max(0) as usize, (to[1] + to[3] - left).max(0) as usize);
    let nodata = Nodata::declared(number(text_of(source, "NODATA"))?, is_byte);
    let rect = Rect { top: top as u64, left: left as u64, height, width }.intersection(extent);
    Ok(rect.map(|rect| Piece { place, rect, shift, nodata, bands: vec![(source_band, band)] }))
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
