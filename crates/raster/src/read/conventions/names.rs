//! What an array calls its bands. An attribute goes stale when bands are selected or joined, and a coordinate never
//! does. So an attribute names the bands only if a coordinate bears it out.

use serde_json::Value;

use super::{ArrayMetadata, Axes, CoordinateValues};

/// The bands' names, if they are certain, and [other lists](crate::Doubts::other_names) that may be theirs.
pub(super) fn of(array: &ArrayMetadata, axes: Axes) -> (Vec<String>, Vec<Vec<String>>) {
    let bands = axes.band.map_or(1, |axis| array.shape[axis] as usize);
    let fits = |names: &Vec<String>| names.len() == bands && names.iter().any(|name| !name.is_empty());
    let stated = |key: &str| texts(&array.attributes[key]);
    let axis = array.band_dimension(axes);
    let (named, numbers) = match axis.and_then(|axis| array.coordinate_of(axis)).map(|it| &it.values) {
        Some(CoordinateValues::Texts(names)) => (names.clone(), Vec::new()),
        Some(CoordinateValues::Numbers(all) | CoordinateValues::Float32(all)) => (Vec::new(), whole_numbers(all)),
        _ => Default::default(),
    };
    let of_the_file = stated("long_name");
    if let Some(names) = [named, stated("seamline:band_names"), selected(&of_the_file, &numbers)].into_iter().find(fits)
    {
        return (names, Vec::new());
    }
    let count_from = usize::from(axis.is_some_and(|axis| array.dimension(axis) == "band"));
    let are_places = numbers.iter().all(|&number| number < bands + count_from);
    let in_order = |names: Vec<String>| match numbers.iter().min() {
        Some(first) if are_places && names.len() == bands => {
            numbers.iter().filter_map(|number| names.get(number - first).cloned()).collect()
        }
        _ => names,
    };
    let codes = numbers.iter().filter(|_| !are_places && bands > 1).map(usize::to_string).collect();
    (Vec::new(), [codes, in_order(stated("class_names")), in_order(of_the_file)].into_iter().filter(fits).collect())
}

/// rioxarray numbers a file's bands from 1, and lists the names of all, whichever have been selected since. From the first
/// number that comes again, the bands are another file's.
fn selected(names: &[String], numbers: &[usize]) -> Vec<String> {
    // One name also outlasts arithmetic, as when `1 - p` is joined to `p`.
    if (names.len() == 1 && numbers.len() > 1) || !numbers.iter().all(|number| (1..=names.len()).contains(number)) {
        return Vec::new();
    }
    let mut unused: Vec<_> = names.iter().cloned().map(Some).collect();
    let mut found: Vec<_> = numbers.iter().map_while(|number| unused[number - 1].take()).collect();
    found.resize(numbers.len(), String::new());
    found
}

fn whole_numbers(values: &[f64]) -> Vec<usize> {
    let whole = |&value: &f64| Some(value as usize).filter(|&number| number as f64 == value);
    values.iter().map(whole).collect::<Option<_>>().unwrap_or_default()
}

/// One text, or a list of them.
fn texts(attribute: &Value) -> Vec<String> {
    super::coding::entries(attribute).iter().map(|name| name.as_str().unwrap_or_default().to_owned()).collect()
}
