//! The smallest patch that each class may have, as users write it: `100,building=20,road=0`.

use std::cmp::Reverse;

use seamline_model::{InputError, Label, Rect};
use seamline_raster::Legend;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use super::pixel_areas::PixelAreas;

#[derive(Clone, Copy, PartialEq)]
enum Amount {
    Pixels(u64),
    SquareMetres(f64),
}

/// The smallest patches, where some are given in square metres on a grid whose pixels differ in size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MinGround {
    /// The ground that each pixel covers.
    pub pixel_areas: PixelAreas,
    /// The [size](MinGround::size) that a patch of each class needs.
    pub sizes: Vec<u64>,
    /// Whether each class's minimum is in pixels.
    counts_pixels: Vec<bool>,
}

impl MinGround {
    /// That of so many pixels of a class, which cover this area. If the class counts pixels, each is like the largest.
    pub fn size(&self, label: Label, pixels: u32, area: u64) -> u64 {
        let counts_pixels = self.counts_pixels.get(usize::from(label)) == Some(&true);
        if counts_pixels { u64::from(pixels) * PixelAreas::LARGEST } else { area }
    }
}

/// The pixels that are enough for a patch of each class anywhere in the `solved` part of a grid, and if fewer may be
/// enough in some places, the exact rule.
pub(super) fn minimums(
    text: &str,
    pixel_areas: Option<&str>,
    solved: Rect,
    legend: &Legend,
    classes: usize,
) -> Result<(Vec<u64>, Option<MinGround>), InputError> {
    let ground = pixel_areas.map(|text| PixelAreas::parse(text, solved)).transpose()?;
    let amounts = by_class(text, legend, classes, ground.is_some())?;
    let largest = ground.as_ref().map_or(1.0, |(_, largest)| *largest);
    let smallest = ground.as_ref().map_or(1, |(areas, _)| areas.smallest(solved.height as u64, solved.width as u64));
    let size = |amount: &Amount| match *amount {
        Amount::Pixels(pixels) => pixels.saturating_mul(PixelAreas::LARGEST),
        Amount::SquareMetres(area) => (area / largest * PixelAreas::LARGEST as f64).ceil() as u64,
    };
    let enough = |amount: &Amount| match *amount {
        Amount::Pixels(pixels) => pixels,
        Amount::SquareMetres(_) => size(amount).div_ceil(smallest),
    };
    let counts_pixels = amounts.iter().map(|amount| matches!(amount, Amount::Pixels(_))).collect();
    let sizes = amounts.iter().map(size).collect();
    let exact = ground.map(|(pixel_areas, _)| MinGround { pixel_areas, sizes, counts_pixels });
    Ok((amounts.iter().map(enough).collect(), exact))
}

/// In a request it may be a plain number too.
pub(super) fn number_or_text<'de, D: Deserializer<'de>>(given: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<Value>::deserialize(given)?.map(|value| value.as_str().map_or_else(|| value.to_string(), String::from)))
}

/// The amount for each of so many classes. A class's own entry overrules its group's, and that the one without a name.
fn by_class(text: &str, legend: &Legend, classes: usize, has_areas: bool) -> Result<Vec<Amount>, InputError> {
    let invalid = |why: String| InputError::Invalid(format!("--min-area {why}"));
    let (mut entries, codes) = (Vec::new(), legend.code_table());
    for entry in text.split(',') {
        let (name, amount) = entry.rsplit_once('=').map_or((None, entry), |(name, amount)| (Some(name.trim()), amount));
        let least = match amount.trim().strip_suffix("m2").filter(|_| has_areas) {
            Some(area) => {
                area.parse().ok().filter(|area| (0.0..f64::INFINITY).contains(area)).map(Amount::SquareMetres)
            }
            None => amount.trim().parse().ok().map(Amount::Pixels),
        };
        let least = least.ok_or_else(|| {
            let fix =
                "write whole pixels, such as 100 or 100,road=0. The Python package's command also takes 25m2 and 0.5ha";
            invalid(format!("has {amount:?}; {fix}"))
        })?;
        let members = name.map_or_else(|| (0..classes).collect(), |name| legend.classes_called(name, classes));
        if let Some(name) = name.filter(|_| members.is_empty()) {
            return Err(invalid(format!("names {name:?}; give a name or a value of the legend's classes or groups")));
        }
        // Between a class and a group that has no other, only the name can decide.
        let is_own = |name: &str| match members[..] {
            [class] => legend.names().nth(class) == Some(name) || name.parse() == Ok(codes.code(class as Label)),
            _ => false,
        };
        let rank = (name.is_some(), Reverse(members.len()), name.is_some_and(is_own));
        let may_continue =
            |&(.., before): &(_, _, Amount)| amount.starts_with('0') || matches!(before, Amount::Pixels(1..1000));
        let is_of_thousands =
            entry.len() == 3 && entry.bytes().all(|it| it.is_ascii_digit()) && entries.last().is_some_and(may_continue);
        let contradicts = |(other, theirs, area): &(_, _, _)| {
            (*other, theirs) == (rank, &members) && (*area != least || name.is_none())
        };
        if is_of_thousands {
            let fix = "write no commas in a number, and put the area for all classes first";
            return Err(invalid(format!("has {amount:?} after a comma; {fix}")));
        }
        if entries.iter().any(contradicts) {
            let fix = "give one, and write no commas in a number";
            return Err(invalid(format!("has two areas for {}; {fix}", name.unwrap_or("all classes"))));
        }
        entries.push((rank, members, least));
    }
    entries.sort_by_key(|&(rank, ..)| rank);
    let mut amounts = vec![Amount::Pixels(0); classes];
    for (_, members, least) in entries {
        members.into_iter().for_each(|class| amounts[class] = least);
    }
    Ok(amounts)
}
