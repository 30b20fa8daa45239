//! How the numbers in an array stand for values.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::Element;
use seamline_model::Pixels;
use serde::Serialize;
use serde_json::Value;

use super::ArrayMetadata;
use crate::Nodata;

/// A computed float may overshoot the end of its valid range by this part of it.
const OVERSHOOT_MAX: f64 = 1e-6;

const HOW_TO_DECODE: &str = "open it with mask_and_scale=True, and use the floats that this gives";

/// The attributes that give an array's numbers their meaning.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Coding {
    /// The stored number that means no data, besides NaN.
    pub nodata: Option<f64>,
    /// The least and the greatest stored number that is data.
    pub valid_range: Option<[f32; 2]>,
    /// The scale and the offset.
    pub scale: [f32; 2],
}

/// The type that the values mean. What came from netCDF may store unsigned ones as signed, or the other way round.
pub(super) fn element(stored: Element, attributes: &Value) -> Element {
    use Element::{I8, I16, I32, I64, U8, U16, U32, U64};
    let twins = [[I8, U8], [I16, U16], [I32, U32], [I64, U64]].into_iter().find(|twins| twins.contains(&stored));
    twins.zip(is_unsigned(attributes)).map_or(stored, |(twins, is_unsigned)| twins[usize::from(is_unsigned)])
}

fn is_unsigned(attributes: &Value) -> Option<bool> {
    let stated = &attributes["_Unsigned"];
    stated.as_bool().or_else(|| stated.as_str()?.to_ascii_lowercase().parse().ok())
}

/// An attribute's values, be it one or a list.
pub(super) fn entries(attribute: &Value) -> &[Value] {
    match attribute {
        Value::Null => &[],
        Value::Array(all) => all,
        one => std::slice::from_ref(one),
    }
}

/// In version 3 of Zarr, xarray writes a float's bytes in base64.
fn number(value: &Value) -> Option<f64> {
    let Value::String(text) = value else { return value.as_f64() };
    text.parse().ok().or_else(|| Some(f64::from_le_bytes(BASE64_STANDARD.decode(text).ok()?.try_into().ok()?)))
}

impl Coding {
    pub(super) fn of(array: &ArrayMetadata, element: Element) -> Result<Coding, String> {
        let attributes = &array.attributes;
        let common = |names: [&str; 2], default: f64| {
            let mut all = names.into_iter().flat_map(|name| entries(&attributes[name])).map(number);
            let first = all.next().unwrap_or(Some(default)).filter(|&first| all.all(|other| other == Some(first)));
            first.ok_or(format!("its bands differ in scale or offset; {HOW_TO_DECODE}"))
        };
        let scale = [common(["scale_factor", "scales"], 1.0)?, common(["add_offset", "offsets"], 0.0)?];
        let marks = nodata_values(array, element);
        let as_stored = |mark: f64| if element.is_float() { element.value_of(&element.bytes_of(mark)) } else { mark };
        if marks.iter().any(|&mark| as_stored(mark) as f32 != as_stored(marks[0]) as f32) {
            return Err(format!("it has several values for no data, {marks:?}; replace them with NaN, and state none"));
        }
        let valid_range = valid_range(attributes, element, scale)?;
        Ok(Coding { nodata: marks.first().copied(), valid_range, scale: scale.map(|it| it as f32) })
    }

    pub(super) fn marks_holes(&self) -> bool {
        self.nodata.is_some() || self.valid_range.is_some()
    }

    pub(super) fn scaled_range(&self) -> Option<[f32; 2]> {
        let [a, b] = self.valid_range?.map(|end| (end * self.scale[0] + self.scale[1]).clamp(f32::MIN, f32::MAX));
        Some([a.min(b), a.max(b)])
    }

    /// How its holes are known among such numbers, of which a lossy filter may have kept only so many bits.
    pub(crate) fn holes(&self, element: Element, fraction_bits: Option<u32>) -> Nodata {
        let by_value = Nodata::declared(self.nodata, element.size() == 1).stored_as(element);
        let by_value = fraction_bits.map_or(by_value, |bits| by_value.rounded_to(bits));
        by_value.and(self.valid_range.map_or(Nodata::Unset, Nodata::outside)).expect("a value and a range fit")
    }

    /// Fills pixels of so many bands from their stored numbers, before any scale, and marks those without data.
    pub fn decode(&self, element: Element, stored: &[u8], pixels: &mut Pixels, bands: usize) {
        pixels.valid.fill(true);
        Nodata::convert(self.nodata, element, stored, &mut pixels.values);
        self.holes(element, None).mark(pixels, bands);
    }
}

/// Every value but NaN that is said to mean no data.
///
/// GDAL takes Zarr's fill value for one, and so does xarray in version 2. A fill value of 0 counts only as xarray's,
/// since it is also what zarr writes when it is told nothing.
fn nodata_values(ArrayMetadata { attributes, fill_value, .. }: &ArrayMetadata, element: Element) -> Vec<f64> {
    let declared = ["_FillValue", "missing_value", "nodata", "nodatavals"].map(|name| entries(&attributes[name]));
    let mut marks: Vec<f64> = declared.into_iter().flatten().filter_map(number).collect();
    let is_zero_meant = marks.is_empty() && attributes["_ARRAY_DIMENSIONS"].is_array();
    marks.extend(number(fill_value).filter(|&fill| fill != 0.0 || is_zero_meant));
    marks.retain(|mark| !mark.is_nan());
    let range = (1u128 << (8 * element.size())) as f64;
    let meant = |mark: f64| match is_unsigned(attributes).filter(|_| !element.is_float()) {
        Some(true) if mark < 0.0 => mark + range,
        Some(false) if mark >= range / 2.0 => mark - range,
        _ => mark,
    };
    marks.into_iter().map(meant).collect()
}

/// CF states it in the stored numbers. Floats beside packed integers are meant as values, if the type can hold those.
fn valid_range(attributes: &Value, element: Element, [scale, offset]: [f64; 2]) -> Result<Option<[f32; 2]>, String> {
    let stated = match entries(&attributes["valid_range"]) {
        [least, most] => [least, most],
        _ => [&attributes["valid_min"], &attributes["valid_max"]],
    };
    let mut ends = stated.map(|end| number(end).filter(|it| it.is_finite()));
    match ends {
        [None, None] => return Ok(None),
        [Some(least), Some(most)] if least > most => {
            return Err(format!("its valid range, from {least} to {most}, is empty; mend that attribute or delete it"));
        }
        _ => {}
    }
    let packed = ends.map(|end| end.map(|it| ((it - offset) / scale).round()));
    let is_held = |&end: &f64| (element.value_of(&element.bytes_of(end)) - end).abs() <= 1.0;
    if !element.is_float() && stated.iter().any(|end| end.is_f64()) && packed.iter().flatten().all(is_held) {
        ends = if scale < 0.0 { [packed[1], packed[0]] } else { packed };
    }
    let size = ends.iter().flatten().fold(0.0, |size, end| end.abs().max(size));
    let slack = if element.is_float() { OVERSHOOT_MAX * size } else { 0.0 };
    let range = [ends[0].map_or(f64::MIN, |it| it - slack), ends[1].map_or(f64::MAX, |it| it + slack)];
    Ok(Some(range.map(|end| (end as f32).clamp(f32::MIN, f32::MAX))))
}
