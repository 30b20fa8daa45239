//! What the files of a mosaic call its bands and its codes. `gdalbuildvrt` neither compares those names nor always keeps
//! them.
//!
//! Files are opened side by side, but compared one after the other, so no thread's pace reaches a verdict.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex};

use seamline_model::InputError;

use super::plan::{Piece, Plan};
use crate::class_names::{ClassNames, plain};
use crate::{BandOrder, Header};

/// So many of the names that the files give one band are kept for a legend to be compared with.
const NAMES_OF_A_BAND_MAX: usize = 8;

/// What one file says.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Naming {
    bands: Vec<String>,
    classes: ClassNames,
    masks_by_a_band: bool,
    has_unordered_palette: bool,
}

/// Keeps each naming once, since a mosaic may have a million files.
#[derive(Default)]
pub(super) struct Namings(Mutex<HashSet<Arc<Naming>>>);

impl Namings {
    pub fn of(&self, file: &Header) -> Arc<Naming> {
        let naming = Arc::new(Naming {
            bands: file.doubts.other_names.first().unwrap_or(&file.names).clone(),
            classes: file.doubts.classes.clone(),
            masks_by_a_band: file.doubts.masks_by_a_band,
            has_unordered_palette: file.doubts.has_unordered_palette,
        });
        let mut known = self.0.lock().unwrap();
        known.insert(naming.clone());
        known.get(&naming).expect("it has been put in").clone()
    }
}

/// Refuses files whose names contradict each other, and gives the mosaic those that they agree on, unless it has its
/// own. `files` has the numbers of the pieces that were checked, in their order.
pub(super) fn settle(plan: &mut Plan, files: &[(usize, Arc<Naming>)]) -> Result<(), InputError> {
    check_is_no_stack(plan, files)?;
    let files = || files.iter().map(|(number, naming)| (&plan.pieces[*number], &**naming));
    let header = &mut plan.header;
    header.doubts.masks_by_a_band |= files().any(|(_, naming)| naming.masks_by_a_band);
    header.doubts.has_unordered_palette |= files().any(|(_, naming)| naming.has_unordered_palette);
    if header.bands == 1 {
        let classes = classes_of(files())?;
        if header.doubts.classes.is_empty() {
            header.doubts.classes = classes;
        }
    }
    let names = names_of(files(), header.bands)?;
    if !header.names.iter().all(String::is_empty) {
        return Ok(());
    }
    let distinct: BTreeSet<_> = names.iter().flatten().collect();
    if distinct.len() == header.bands && names.iter().all(|it| it.len() == 1) {
        header.names = names.concat();
    } else {
        let nth = |nth: usize| names.iter().map(|it| it.get(nth).cloned().unwrap_or_default()).collect();
        header.doubts.other_names = (0..names.iter().map(Vec::len).max().unwrap_or(0)).map(nth).collect();
    }
    Ok(())
}

/// Gives some bands of a mosaic the names that its files agree on, if only other bands lacked a name of their own.
pub(in crate::read) fn name_selected_bands(header: &mut Header) {
    if let [names] = &header.doubts.other_names[..]
        && header.names.iter().all(String::is_empty)
        && BTreeSet::from_iter(names).len() == header.bands
    {
        header.names = header.doubts.other_names.remove(0);
    }
}

fn classes_of<'a>(files: impl Iterator<Item = (&'a Piece, &'a Naming)>) -> Result<ClassNames, InputError> {
    let mut classes = ClassNames::default();
    for (piece, naming) in files {
        let joined = classes.join_part(&naming.classes);
        joined.map_err(|why| piece.place.invalid(format!("{why}; give only maps that code their classes alike")))?;
    }
    Ok(classes)
}

/// The different names that each of so many bands has been given.
fn names_of<'a>(
    files: impl Iterator<Item = (&'a Piece, &'a Naming)>,
    bands: usize,
) -> Result<Vec<Vec<String>>, InputError> {
    let (mut order, mut all, mut previous) = (BandOrder::default(), vec![Vec::<String>::new(); bands], None);
    for (piece, naming) in files.filter(|(_, naming)| !naming.bands.is_empty()) {
        if previous.replace((&piece.bands, naming)) == Some((&piece.bands, naming)) {
            continue;
        }
        let mut shown = vec![String::new(); bands];
        piece.bands.iter().for_each(|(from, to)| shown[to] = naming.bands.get(from).cloned().unwrap_or_default());
        // The files of a stack may all call their band the same.
        if piece.bands.count() >= bands {
            order.add(&piece.place.to_string(), &shown).map_err(|why| piece.place.invalid(why))?;
        }
        for (known, name) in all.iter_mut().zip(shown).filter(|(_, name)| !name.is_empty()) {
            if known.len() < NAMES_OF_A_BAND_MAX && known.iter().all(|it| plain(it) != plain(&name)) {
                known.push(name);
            }
        }
    }
    Ok(all)
}

/// Refuses single bands of different names on the very same ground. Those are the bands of a stack, and as the parts of
/// a mosaic the last would hide the others.
fn check_is_no_stack(plan: &Plan, files: &[(usize, Arc<Naming>)]) -> Result<(), InputError> {
    let mut lowest = HashMap::new();
    for (number, naming) in files.iter().filter(|_| plan.header.bands == 1) {
        let (Piece { place, rect, .. }, [name]) = (&plan.pieces[*number], &naming.bands[..]) else { continue };
        let (other, other_name) =
            *lowest.entry((rect.top, rect.left, rect.height, rect.width)).or_insert((place, name));
        // A later date may well fill the holes of an earlier one.
        if plain(other_name) != plain(name)
            && !(has_a_year(name) && has_a_year(other_name) && letters(name) == letters(other_name))
        {
            let fix = "stack a file for each band with gdalbuildvrt -separate, or else give the bands one name";
            return Err(
                place.invalid(format!("its band {name:?} would hide the band {other_name:?} of {other}; {fix}"))
            );
        }
    }
    Ok(())
}

fn has_a_year(name: &str) -> bool {
    name.as_bytes().windows(4).any(|it| it.iter().all(u8::is_ascii_digit))
}

fn letters(name: &str) -> String {
    name.chars().filter(|it| it.is_alphabetic()).collect()
}
