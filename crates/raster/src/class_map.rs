//! A finished map, by any program, as class codes.

use std::cell::RefCell;

use seamline_model::{Image, InputError, Pixels, Rect};

use crate::read::{Bytes, Opened};
use crate::{Coverage, Raster, cache, reading_once, rects};

/// So many rows are read at a time, which stay in the processor's cache.
const STRIPE_ROWS: usize = 32;

/// The room for each thread's decoded blocks, and for those that are fetched ahead.
const THREAD_BYTES: u64 = 16 << 20;

/// A raster of one band of class codes, of which each pixel is read once.
pub struct ClassMap {
    image: Opened,
    coverage: Coverage,
    /// Whether its bytes are the codes, with no scale or offset.
    has_plain_bytes: bool,
    /// What 255 stands for.
    code_of_255: u16,
    _room: cache::Reader,
}

impl ClassMap {
    /// The code of a pixel without data.
    pub const NO_DATA: u16 = u16::MAX;

    /// Opens it for so many threads. Unless `is_255_a_class`, that value means no data.
    pub fn open(raster: &Raster, is_255_a_class: bool, threads: usize) -> Result<ClassMap, InputError> {
        if raster.header.bands != 1 {
            let (name, bands) = (raster.name(), raster.header.bands);
            return Err(InputError::Invalid(format!(
                "{name} has {bands} bands; give a map, which has one of class codes"
            )));
        }
        Ok(ClassMap {
            image: raster.opened()?,
            coverage: raster.coverage(),
            has_plain_bytes: raster.header.is_byte && raster.header.is_whole,
            code_of_255: if is_255_a_class { 255 } else { ClassMap::NO_DATA },
            _room: cache::Reader::new((raster.reading_bytes + THREAD_BYTES).saturating_mul(threads as u64)),
        })
    }

    /// The rectangle of all its pixels.
    pub fn extent(&self) -> Rect {
        self.image.extent()
    }

    /// Says that these pixels will be read soon.
    pub fn expect(&self, rect: Rect) {
        self.image.expect(rect);
    }

    /// Whether a rectangle of any size may have data, by a quick look at where the raster has files.
    pub fn may_have_data(&self, rect: Rect) -> bool {
        self.coverage.share(rect) > 0.0
    }

    /// Whether it is known, without a read, that none of these pixels has data.
    pub fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        self.image.is_void(rect)
    }

    /// Gives `take` the codes of each row of `rect`.
    pub fn read_rows(&self, rect: Rect, mut take: impl FnMut(&[u16])) -> Result<(), InputError> {
        thread_local!(static BUFFERS: RefCell<(Bytes, Pixels, Vec<u16>)> = RefCell::default());
        BUFFERS.with_borrow_mut(|(bytes, floats, codes)| {
            for stripe in rects::parts(rect, STRIPE_ROWS, self.extent().width) {
                codes.clear();
                if self.has_plain_bytes {
                    reading_once(|| self.image.read_bytes(stripe, bytes))?;
                    codes.extend(
                        bytes.values.iter().zip(&bytes.valid).map(|(&byte, &valid)| self.code(byte.into(), valid)),
                    );
                } else {
                    reading_once(|| self.image.read(stripe, floats))?;
                    self.convert(floats, codes)?;
                }
                codes.chunks_exact(rect.width).for_each(&mut take);
            }
            Ok(())
        })
    }

    #[inline(always)]
    fn code(&self, value: u16, is_valid: bool) -> u16 {
        let code = if value == 255 { self.code_of_255 } else { value };
        code | u16::from(is_valid).wrapping_sub(1)
    }

    fn convert(&self, floats: &Pixels, codes: &mut Vec<u16>) -> Result<(), InputError> {
        const NO_ROOM_FOR_FRACTIONS: f32 = (1 << 23) as f32;
        let whole = |value: f32| (value + NO_ROOM_FOR_FRACTIONS).to_bits() as u16;
        let is_wrong = |(&value, &valid): (&f32, &bool)| valid & (f32::from(whole(value)) != value);
        let pixels = || floats.values.iter().zip(&floats.valid);
        // Without an early exit, the first loop becomes vector instructions.
        if pixels().fold(false, |any, pixel| any | is_wrong(pixel))
            && let Some((value, _)) = pixels().find(|&pixel| is_wrong(pixel))
        {
            let name = self.image.name();
            return Err(InputError::Invalid(format!("{name} holds {value:?}, which is no class's code; give a map")));
        }
        codes.extend(pixels().map(|(&value, &valid)| self.code(whole(value), valid)));
        Ok(())
    }
}
