//! What a catalogue says of a file's bands. Each part counts as if the file had said it, unless the file says its own.

use seamline_model::InputError;
use serde::{Deserialize, Serialize};

use super::scratch::BlockStore;
use super::{Raster, Source, Version};
use crate::class_names::ClassNames;
use crate::{BandList, Nodata};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Stated {
    /// The scale and the offset of each band, or of all.
    pub scales: Vec<[f32; 2]>,
    /// As the bits of an `f64`, since JSON has no infinity.
    pub nodata: Option<u64>,
    /// One for each band, which is empty if the band has none.
    pub names: Vec<String>,
    /// Those of the values of a single band.
    pub classes: ClassNames,
    pub is_in_percent: bool,
}

impl Stated {
    pub fn is_empty(&self) -> bool {
        *self == Stated::default()
    }

    /// The parts that a file leaves unsaid, with one entry for each of its bands or else none.
    pub fn beyond(&self, file: &Source) -> Stated {
        let (header, bands) = (&file.header, file.header.bands);
        let are_plain = |scales: &[[f32; 2]]| scales.iter().all(|&scale| scale == [1.0, 0.0]);
        let scales = match self.scales[..] {
            [scale] => vec![scale; bands],
            // A catalogue counts an alpha band too.
            _ => self.scales.get(..bands).unwrap_or_default().to_vec(),
        };
        let lacks_names = header.names.is_empty() && header.doubts.other_names.is_empty();
        let names_fit = [bands, bands + usize::from(header.doubts.masks_by_a_band)].contains(&self.names.len());
        let lacks_classes = bands == 1 && header.doubts.classes.is_empty();
        Stated {
            scales: if are_plain(&file.scales) && !are_plain(&scales) { scales } else { Vec::new() },
            nodata: self.nodata.filter(|_| file.values.nodata() == Nodata::Unset),
            names: if lacks_names && names_fit { self.names[..bands].to_vec() } else { Vec::new() },
            classes: if lacks_classes { self.classes.clone() } else { ClassNames::default() },
            is_in_percent: self.is_in_percent,
        }
    }

    /// Gives a file, or some `bands` of it, what lies [beyond](Stated::beyond) its own metadata. Its reader must still heed
    /// the [nodata value](Stated::nodata_of).
    pub fn complete(&self, file: &mut Source, bands: Option<&BandList>) {
        let header = &mut file.header;
        if let Some(scales) = of_bands(&self.scales, bands).filter(|scales| scales.len() == header.bands) {
            header.is_whole &= scales.iter().all(|&scale| scale == [1.0, 0.0]);
            file.scales = scales;
        }
        match of_bands(&self.names, bands).filter(|names| !names.iter().all(String::is_empty)) {
            Some(names) if names.iter().any(String::is_empty) => header.doubts.other_names = vec![names],
            Some(names) => header.names = names,
            None => {}
        }
        if !self.classes.is_empty() {
            header.doubts.classes = self.classes.clone();
        }
        header.has_holes |= self.nodata.is_some();
        header.doubts.is_in_percent |= self.is_in_percent;
    }

    pub fn nodata_of(&self, file: &Source) -> Nodata {
        let element = file.values.element();
        let is_byte = element.map_or(file.header.is_byte, |element| element.size() == 1);
        let declared = Nodata::declared(self.nodata.map(f64::from_bits), is_byte);
        element.map_or(declared, |element| declared.stored_as(element))
    }
}

/// The entries of some bands, or of all. `None` if any is missing.
fn of_bands<T: Clone>(entries: &[T], bands: Option<&BandList>) -> Option<Vec<T>> {
    let picked = |bands: &BandList| bands.places().iter().map(|&place| entries.get(place).cloned()).collect();
    bands.map_or_else(|| Some(entries.to_vec()), picked)
}

impl Raster {
    /// A raster that has just been described, as the only asset of a catalogue.
    pub(super) fn with_stated(mut self, stated: &Stated) -> Result<Raster, InputError> {
        if stated.is_empty() {
            return Ok(self);
        }
        let mut source = self.source(Some(&self.version), None, BlockStore::new())?;
        self.stated = stated.beyond(&source);
        self.stated.complete(&mut source, None);
        let has_an_offset = self.stated.scales.iter().any(|&[_, offset]| offset != 0.0);
        self.version.gaps.take_if(|gaps| gaps.are_zero && has_an_offset);
        Ok(Raster { header: source.header, ..self })
    }

    /// Opens it with all its bands or with these, before any view.
    pub(super) fn source(
        &self,
        version: Option<&Version>,
        bands: Option<&BandList>,
        block_store: BlockStore,
    ) -> Result<Source, InputError> {
        let lookups = self.lookups.clone().unwrap_or_default();
        let mut source = lookups.during(|| Source::open(&self.place, version, bands, block_store))?;
        self.stated.complete(&mut source, bands);
        Ok(source)
    }
}
