//! A scene's `.npy` array as a raster, so that a network's scores have the same rules in either.

use seamline_io::{ArrayFile, ArrayImage};
use seamline_model::{Image, InputError, Pixels, Rect};
use seamline_store::{Place, Stamp};

use super::{ChangeTimes, Doubts, Header, Raster, Source, Values, Version};

impl Raster {
    pub(crate) fn of_array(array: &ArrayFile) -> Result<Raster, InputError> {
        let (place, source) = (Place::Path(array.name().into()), open(array)?);
        source.header.check(&place)?;
        Ok(Raster::of(place, source))
    }
}

pub(super) fn is_npy(place: &Place) -> bool {
    place.file_name().ends_with(".npy")
}

pub(super) fn open(array: &ArrayFile) -> Result<Source, InputError> {
    let image = array.open_as_stored()?;
    let change_times = ChangeTimes::of_file(image.extent(), array.file.change_time.map(|time| Stamp::of(&time)));
    Ok(Source {
        // It has no NaN.
        header: Header {
            has_holes: false,
            doubts: Doubts { is_boolean: image.is_boolean(), ..Doubts::default() },
            ..Header::new(image.extent(), image.bands(), image.element())
        },
        scales: vec![[1.0, 0.0]; image.bands()],
        version: Version {
            array: Some(array.clone().into()),
            change_times,
            ..Version::new(Stamp::of(&array.file.without_change_time()))
        },
        reading_bytes: 0,
        stored_bytes: array.file.size,
        block_pixels: 0,
        values: Box::new(Plain(image)),
    })
}

struct Plain(ArrayImage);

impl Values for Plain {
    fn restore_digits(&self, rect: Rect, values: &mut [f64]) -> Result<(), InputError> {
        self.0.read_doubles(rect, values)
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.0.read(rect, pixels)
    }
}
