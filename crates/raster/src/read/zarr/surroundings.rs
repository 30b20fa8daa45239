//! Gathers what a store says about one of its arrays: the attributes of the groups around it, and its coordinates.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::Element;
use seamline_io::memory::Reservation;
use seamline_model::InputError;
use seamline_store::Place;
use serde_json::json;
use zarrs::array::ArraySubset;

use super::json::{Json, metadata};
use super::variable::Variable;
use crate::read::conventions::{ArrayMetadata, Axes, Coordinate, CoordinateValues, PLACES_OF_PIXELS};

/// All that is said about an array, and the memory for that.
pub(super) fn of(variable: &Variable, axes: Axes) -> Result<(ArrayMetadata, Reservation), InputError> {
    let (mut array, mut reservation) = (variable.own_metadata(), Reservation::default());
    let groups: Vec<_> = std::iter::successors(group_of(&variable.place), group_of).collect();
    let mapping = array.grid_mapping().to_owned();
    for (level, group) in groups.iter().enumerate() {
        // One further up may be that of another resolution, so it counts only as those groups' attributes do.
        match coordinate(group, &mapping, &[], &mut reservation)? {
            Some(found) if level == 0 => drop(array.coordinates.insert(mapping.clone(), found)),
            found => array.group_attributes.extend(found.map(|it| it.attributes)),
        }
        let attributes = variable.attributes_of(group)?;
        array.group_attributes.push(attributes.value);
        reservation.absorb(attributes.reservation);
    }
    // As in xarray's DataTree, a group inherits the coordinates of those above it.
    let mut inherit = |array: &mut ArrayMetadata, name: &str, shapes: &[&[u64]]| {
        for group in &groups {
            if let Some(found) = coordinate(group, name, shapes, &mut reservation)? {
                array.coordinates.insert(name.to_owned(), found);
                break;
            }
        }
        Ok::<_, InputError>(())
    };
    let (shape, dimensions) = (variable.array.shape(), array.dimensions.clone());
    for axis in [axes.y, axes.x].into_iter().chain(array.band_dimension(axes)) {
        inherit(&mut array, &dimensions[axis], &[&[shape[axis]]])?;
    }
    let listed = variable.attributes["coordinates"].as_str().unwrap_or_default().split_whitespace();
    let (rows, columns) = (shape[axes.y], shape[axes.x]);
    for name in listed.filter(|name| PLACES_OF_PIXELS.as_flattened().contains(name)) {
        let shapes: &[&[u64]] =
            if PLACES_OF_PIXELS[0].contains(&name) { &[&[rows, columns], &[columns, rows]] } else { &[] };
        inherit(&mut array, name, shapes)?;
    }
    Ok((array, reservation))
}

/// The group that an array or another group is in. A whole store is in none.
pub(super) fn group_of(node: &Place) -> Option<Place> {
    let name = node.to_string().to_ascii_lowercase();
    (name.contains(".zarr/") && !name.ends_with(".zarr")).then(|| node.parent())
}

/// The array of this name in a group. Its values are read only if it has one of these shapes.
fn coordinate(
    group: &Place,
    name: &str,
    shapes: &[&[u64]],
    reservation: &mut Reservation,
) -> Result<Option<Coordinate>, InputError> {
    if name.contains('/') || name.chars().all(|it| it == '.') {
        return Ok(None);
    }
    let place = group.join(name);
    let Some(json) = metadata(&place)? else { return Ok(None) };
    let shape: Vec<u64> = serde_json::from_value(json.value["shape"].clone()).unwrap_or_default();
    let attributes = json.value["attributes"].clone();
    if !shapes.contains(&&shape[..]) {
        reservation.absorb(json.reservation);
        return Ok(Some(Coordinate { shape, attributes, values: CoordinateValues::Other }));
    }
    let kind = [&json.value["dtype"], &json.value["data_type"], &json.value["data_type"]["name"]];
    let kind = kind.iter().find_map(|it| it.as_str()).unwrap_or_default().trim_start_matches(['<', '>', '|']);
    let is_of = |kinds: &[&str]| kinds.iter().any(|it| kind.starts_with(it));
    let values = if is_of(&["M8", "m8", "numpy.datetime64", "numpy.timedelta64"]) {
        CoordinateValues::Times
    } else if is_of(&["i", "u", "f"]) && !is_of(&["fixed"]) {
        numbers(&Variable::new(place, json)?, reservation)?
    } else if is_of(&["S", "null_terminated_bytes"]) {
        byte_strings(place, json)?
    } else {
        // One of a type that we do not know is only of no use to us.
        let texts = Variable::new(place, json).ok().map(Variable::texts).transpose()?.flatten();
        texts.map_or(CoordinateValues::Other, CoordinateValues::Texts)
    };
    Ok(Some(Coordinate { shape, attributes, values }))
}

/// The values along each of its dimensions in turn, from its first.
fn numbers(coordinate: &Variable, reservation: &mut Reservation) -> Result<CoordinateValues, InputError> {
    let (shape, Some(element)) = (coordinate.array.shape(), coordinate.element()) else {
        return Ok(CoordinateValues::Other);
    };
    let mut values = Vec::new();
    for (axis, &length) in shape.iter().enumerate() {
        let _reading = coordinate.reserve(length)?;
        reservation.grow(length.saturating_mul(3 * size_of::<f64>() as u64), &coordinate.place)?;
        let line = (0..shape.len()).map(|other| if other == axis { length } else { 1 }).collect();
        values.extend(element.to_doubles(&coordinate.read(&ArraySubset::new_with_shape(line))?));
    }
    Ok(if element == Element::F32 { CoordinateValues::Float32(values) } else { CoordinateValues::Numbers(values) })
}

/// Names as netCDF and HDF5 have them. `zarrs` does not know their type, so they are read as so many raw bytes each.
fn byte_strings(place: Place, mut json: Json) -> Result<CoordinateValues, InputError> {
    let array = &mut json.value;
    let in_version_2 = array["dtype"].as_str().and_then(|kind| kind.split_once('S')?.1.parse().ok());
    let length = in_version_2.or(array["data_type"]["configuration"]["length_bytes"].as_u64());
    let Some(length @ 1..=256) = length.map(|it| it as usize) else { return Ok(CoordinateValues::Other) };
    if in_version_2.is_some() {
        array["dtype"] = json!(format!("|V{length}"));
        array["fill_value"] = json!(BASE64_STANDARD.encode(vec![0; length]));
    } else {
        array["data_type"] = json!(format!("r{}", 8 * length));
        array["fill_value"] = json!(vec![0; length]);
    }
    let names = Variable::new(place, json)?;
    let _reading = names.reserve(names.array.subset_all().num_elements())?;
    let text = |name: &[u8]| String::from_utf8_lossy(name).trim_end_matches('\0').to_owned();
    Ok(CoordinateValues::Texts(names.read(&names.array.subset_all())?.chunks(length).map(text).collect()))
}
