//! Refuses whole probabilities in which a pixel holds a flag, such as 254, that the raster does not declare.
//!
//! A pixel that has one number from the top of its type in each of three or more bands is no set of parts of any total that
//! the type can hold. Every pixel is checked as it is read.

use seamline_model::{Image, InputError, Rect};

use super::mistake::Mistake;
use super::view::Blank;
use super::{Band, Opened, Raster};

/// Two sigmoids may well both be certain.
const BANDS_MIN: usize = 3;

/// The least byte that is a flag, and the flags of wider types.
const BYTE_MIN: u8 = 251;
const WIDE: [f32; 3] = [32_767.0, 65_534.0, 65_535.0];

/// Looks for flags in bands of bytes that come one after the other.
#[derive(Default)]
pub(super) struct Watch {
    has_begun: bool,
    /// The flag that each pixel has had in all bands so far, or else 0. It is empty once no pixel has one.
    flags: Vec<u8>,
}

impl Watch {
    #[inline(always)]
    pub fn add(&mut self, Band { values, stride, .. }: Band<'_>, rect: Rect) {
        if !std::mem::replace(&mut self.has_begun, true) && stride > 0 {
            self.flags.reserve_exact(rect.area());
            (0..rect.height).for_each(|row| self.flags.extend_from_slice(&values[row * stride..][..rect.width]));
        }
        let mut any = 0;
        for (row, flags) in self.flags.chunks_exact_mut(rect.width).enumerate() {
            for (flag, &value) in flags.iter_mut().zip(&values[row * stride..][..rect.width]) {
                *flag = if (*flag == value) & (value >= BYTE_MIN) { value } else { 0 };
                any |= *flag;
            }
        }
        if any == 0 {
            self.flags.clear();
        }
    }

    /// A flag of some pixel that has data. All have if `valid` is empty.
    pub fn found(&self, valid: &[bool]) -> Option<f32> {
        let mut flags = self.flags.iter().enumerate();
        flags.find(|&(at, &flag)| flag != 0 && valid.get(at) != Some(&false)).map(|(_, &flag)| flag.into())
    }
}

impl Raster {
    /// Whether it has been taken for whole probabilities in which a flag can be told.
    pub(super) fn could_hold_flags(&self) -> bool {
        self.has_whole_probabilities() && self.header.bands >= BANDS_MIN
    }

    /// Whether it has been taken for the probabilities of several classes, as parts of some total.
    pub(super) fn has_whole_probabilities(&self) -> bool {
        self.view.blank == Some(Blank::Zero) && self.header.is_whole
    }
}

impl Opened {
    /// Checks some values as they were read. `steps` lead from one to that of the next pixel, and to that of the next band.
    pub(super) fn check_flags<T: Copy + PartialEq + Into<f32>>(
        &self,
        values: &[T],
        valid: &[bool],
        steps: [usize; 2],
    ) -> Result<(), InputError> {
        if self.refuses_flags.is_none() {
            return Ok(());
        }
        let (bands, is_byte) = (self.bands(), self.header().is_byte);
        let is_high = |value: f32| if is_byte { value >= BYTE_MIN.into() } else { WIDE.contains(&value) };
        let flag_at = |pixel: usize| {
            let value = |band: usize| values[pixel * steps[0] + band * steps[1]];
            let is_flagged = (value(0) == value(1)) & is_high(value(0).into());
            (is_flagged && valid[pixel] && (2..bands).all(|band| value(band) == value(0))).then(|| value(0).into())
        };
        self.refuse_flag((0..valid.len()).find_map(flag_at))
    }

    pub(super) fn refuse_flag(&self, flag: Option<f32>) -> Result<(), InputError> {
        let refusal = |(flag, place)| Err(Mistake::UndeclaredNodata(flag).refusal(place, &[]));
        flag.zip(self.refuses_flags.as_ref()).map_or(Ok(()), refusal)
    }
}
