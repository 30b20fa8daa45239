//! The parts of GDAL's VRT format that we know. Any other could change the pixels, so it is refused.

use roxmltree::Node;
use seamline_io::Element;

use crate::read::xml::{children, has_item, text_of};

const IN_A_DATASET: [&str; 7] =
    ["SRS", "GeoTransform", "GCPList", "Metadata", "VRTRasterBand", "MaskBand", "OverviewList"];

/// Besides its sources.
const IN_A_BAND: [&str; 14] = [
    "Description",
    "UnitType",
    "Offset",
    "Scale",
    "NoDataValue",
    "HideNoDataValue",
    "ColorInterp",
    "ColorTable",
    "CategoryNames",
    "GDALRasterAttributeTable",
    "Metadata",
    "Histograms",
    "Overview",
    "MaskBand",
];

const IN_ANY_SOURCE: [&str; 5] = ["SourceFilename", "SourceBand", "SourceProperties", "SrcRect", "DstRect"];
const IN_A_COMPLEX_SOURCE: [&str; 2] = ["NODATA", "UseMaskBand"];

/// Those of a dataset, a band or a source. GDAL takes any other for an element of that name.
const ATTRIBUTES: [&str; 9] =
    ["rasterXSize", "rasterYSize", "subClass", "dataType", "band", "blockXSize", "blockYSize", "resampling", "name"];

/// The items of metadata that are more than remarks.
const ITEMS_WITH_EFFECT: [&str; 3] = ["NBITS", "PIXELTYPE", "NODATA_VALUES"];

const TYPES: [(&str, Element); 11] = [
    ("Byte", Element::U8),
    ("Int8", Element::I8),
    ("UInt16", Element::U16),
    ("Int16", Element::I16),
    ("UInt32", Element::U32),
    ("Int32", Element::I32),
    ("UInt64", Element::U64),
    ("Int64", Element::I64),
    ("Float16", Element::F16),
    ("Float32", Element::F32),
    ("Float64", Element::F64),
];

/// Checks a VRT from which the sources have been taken out.
pub(super) fn check_dataset(root: Node) -> Result<(), String> {
    let bands = || root.descendants().filter(|node| node.has_tag_name("VRTRasterBand"));
    for node in bands().chain([root]) {
        let kind = node.attributes().find(|it| it.name().eq_ignore_ascii_case("subClass")).map(|it| it.value());
        if let Some(kind) = kind.filter(|&kind| kind != "VRTSourcedRasterBand") {
            return Err(format!("it is a {kind}"));
        }
        if let Some(item) = ITEMS_WITH_EFFECT.into_iter().find(|item| has_item(node, item)) {
            return Err(format!("it has the item {item}"));
        }
    }
    check_children(root, "it", |name| IN_A_DATASET.contains(&name))?;
    bands().try_for_each(|band| check_children(band, "a band", |name| IN_A_BAND.contains(&name)))
}

pub(super) fn check_source(source: Node) -> Result<(), String> {
    let extras: &[&str] = match source.tag_name().name() {
        "SimpleSource" => &[],
        "ComplexSource" => &IN_A_COMPLEX_SOURCE,
        kind => return Err(format!("it has a {kind}")),
    };
    check_children(source, "a source", |name| IN_ANY_SOURCE.contains(&name) || extras.contains(&name))
}

fn check_children(node: Node, subject: &str, is_known: impl Fn(&str) -> bool) -> Result<(), String> {
    let mut attributes = node.attributes().filter(|it| it.namespace().is_none()).map(|it| it.name());
    if let Some(name) = attributes.find(|name| !ATTRIBUTES.iter().any(|known| known.eq_ignore_ascii_case(name))) {
        return Err(format!("{subject} has the attribute {name}"));
    }
    match node.children().filter(Node::is_element).map(|child| child.tag_name().name()).find(|name| !is_known(name)) {
        Some(name) => Err(format!("{subject} has a {name}")),
        None => Ok(()),
    }
}

/// Whether a source is one with which `gdalbuildvrt -addalpha` paints a constant wherever there is a file.
pub(super) fn is_opaque(source: Node) -> bool {
    let constant = text_of(source, "ScaleOffset").and_then(|text| text.parse::<f64>().ok());
    let is_plain = children(source, "LUT").chain(children(source, "Exponent")).next().is_none();
    is_plain && text_of(source, "ScaleRatio") == Some("0") && constant.is_some_and(|constant| constant >= 1.0)
}

/// The type of a band.
pub(super) fn element(band: Node) -> Result<Element, String> {
    let given = band.attributes().find(|it| it.name().eq_ignore_ascii_case("dataType")).map_or("Byte", |it| it.value());
    let known = TYPES.iter().find(|(name, _)| name.eq_ignore_ascii_case(given));
    known.map(|&(_, element)| element).ok_or_else(|| format!("it has a band of {given}"))
}

pub(super) fn type_name(element: Element) -> &'static str {
    TYPES.iter().find(|&&(_, known)| known == element).expect("each has a name").0
}

/// Whether a band of one type shows the values of a file of another as they are. We read all values as `f32`.
pub(super) fn holds(band: Element, file: Element) -> bool {
    let is_signed = |element| type_name(element).starts_with("Int");
    match band {
        _ if band == file => true,
        Element::F32 | Element::F64 => true,
        Element::F16 => file.size() == 1,
        _ => !file.is_float() && band.size() > file.size() && (is_signed(band) || !is_signed(file)),
    }
}
