//! Refuses a raster that can be read, but is nearly certainly not what it is given as.
//!
//! A raster may be terabytes, so only a [sample](sample) is looked at, and that ends as soon as it shows the raster to be
//! sound. journal/refusing-by-look.md has the figures behind each threshold.

mod alpha;
mod collar;
mod layout;
mod patches;
mod runs;
mod sample;
mod scores;

use seamline_model::{InputError, LABELS_MAX, Rect};

use super::Raster;
use super::mistake::Mistake;
use super::view::{AlphaBand, Blank, View};
use alpha::LastBand;
use layout::StaleRange;
use runs::Runs;
use sample::{Tally, Verdict};
use scores::{LogitsOfClasses, OneByte, OneLogit, ProbabilitiesOfClasses, UndeclaredNodata};

/// How closely a network's scores are looked at.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scrutiny {
    Trusted,
    /// Other scenes may show what one band of low bytes is out of. See [`Raster::check_shared_scale`].
    AmongScenes,
    Alone,
}

impl Raster {
    /// This raster as a guide or as features. Where an RGBA image is clear, it has no data.
    pub fn into_image(self) -> Result<Raster, InputError> {
        if self.is_warped() {
            return self.with_each_layer(false, None, &|layer, _| layer.into_image());
        }
        let is_a_mask = self.alpha_is_a_mask()?;
        let alpha = (is_a_mask == Some(true)).then_some(AlphaBand::MaskAndBand);
        let is_opaque = is_a_mask == Some(false) && self.header.doubts.has_yielding_files;
        Ok(self.viewed(View { alpha, is_opaque, ..View::default() }))
    }

    /// Whether the fourth of four bytes is a mask, if it is called alpha.
    pub fn alpha_is_a_mask(&self) -> Result<Option<bool>, InputError> {
        if self.header.bands != 4 || !self.header.is_byte {
            return Ok(None);
        }
        let (image, mut last) = (self.opened()?, LastBand::default());
        if !image.source.values.has_doubtful_alpha() {
            return Ok(None);
        }
        self.sample(&image, None, &mut [&mut last])?;
        Ok(Some(last.is_a_mask()))
    }

    /// Refuses a raster that would lose a band because that is called alpha.
    pub(crate) fn check_alpha(&self) -> Result<(), InputError> {
        self.on_own_grids().try_for_each(|raster| raster.judge(alpha::of_mask(raster)?))
    }

    /// Refuses an image whose numbers mean nothing without its palette. Those of a map that names its classes do.
    pub fn check_palette(&self) -> Result<(), InputError> {
        let doubts = &self.header.doubts;
        let is_indexed = self.header.bands == 1 && doubts.has_unordered_palette && doubts.classes.is_empty();
        if is_indexed { Err(self.refusal(Mistake::IndicesAsImage)) } else { Ok(()) }
    }

    /// Refuses a raster whose map would lose its place, or whose data would be taken for holes.
    pub fn check_look(&self) -> Result<(), InputError> {
        if self.is_warped() {
            return self.on_own_grids().try_for_each(Raster::check_look);
        }
        if let Some(why) = self.header.doubts.unplaced {
            return Err(self.refusal(Mistake::Unplaced { why, how_to_warp: self.how_to_warp(&self.place.for_gdal()) }));
        }
        self.check_alpha()?;
        let Some(mut range) = self.header.doubts.valid_range.map(StaleRange::new) else { return Ok(()) };
        self.sample(&self.opened()?, None, &mut [&mut range])?;
        self.judge(range.verdict())
    }

    /// This raster as a network's logits or probabilities, of which `window` is to be solved.
    pub(crate) fn into_scores(
        self,
        are_logits: bool,
        window: Option<Rect>,
        scrutiny: Scrutiny,
    ) -> Result<Raster, InputError> {
        let blank = match are_logits {
            _ if self.header.bands == 1 => None,
            true => (self.header.has_holes && !self.header.is_whole).then_some(Blank::MinusInfinity),
            // No label would be left for such a hole, so the job would be refused.
            false if scrutiny == Scrutiny::Trusted && self.header.bands == LABELS_MAX => None,
            false => Some(Blank::Zero),
        };
        // Which bands are classes is not settled yet.
        let unsettled = Raster { allows_flags: true, ..self.viewed(View { blank, ..View::default() }) };
        let scores = unsettled.look_at_scores(are_logits, window, scrutiny)?;
        Ok(Raster { allows_flags: scrutiny == Scrutiny::Trusted && scores.could_hold_flags(), ..scores })
    }

    fn look_at_scores(self, are_logits: bool, window: Option<Rect>, scrutiny: Scrutiny) -> Result<Raster, InputError> {
        let is_trusted = scrutiny == Scrutiny::Trusted;
        let (image, mut last) = (self.opened_as_scores(are_logits)?, LastBand::default());
        let (header, is_called_alpha) = (&self.header, image.source.values.has_doubtful_alpha());
        let mut by_kind: Box<dyn Tally> = match (are_logits, header.bands) {
            (true, 1) => Box::<OneLogit>::default(),
            (true, _) => Box::<LogitsOfClasses>::default(),
            (false, 1) => Box::new(OneByte::new(header)),
            (false, _) => Box::new(ProbabilitiesOfClasses::new(header)),
        };
        let (mut undeclared, mut runs) = (UndeclaredNodata::default(), Runs::new(header.bands));
        let is_seen_whole = match (is_trusted, is_called_alpha) {
            (true, false) => false,
            (true, true) => self.sample(&image, window, &mut [&mut last])?,
            (false, _) => {
                self.check_look()?;
                self.judge(layout::of_bands(&self, &image)?)?;
                last.is_watched = is_called_alpha;
                self.sample(&image, window, &mut [&mut last, &mut *by_kind, &mut undeclared, &mut runs])?
            }
        };
        if is_called_alpha && last.follows_all_classes() {
            let masked = self.viewed(View { alpha: Some(AlphaBand::Mask), ..View::default() });
            return masked.look_at_scores(are_logits, window, scrutiny);
        }
        let lacks_scale = by_kind.verdict().lacks_scale();
        let is_left_to_others = lacks_scale && scrutiny == Scrutiny::AmongScenes && !header.doubts.may_hold_codes;
        if lacks_scale && !is_seen_whole && !is_left_to_others {
            self.read_on(&image, &mut *by_kind)?;
        }
        if !is_trusted {
            let of_kind = if is_left_to_others { Verdict::Open } else { by_kind.verdict() };
            [last.verdict(), undeclared.verdict(), runs.verdict(), of_kind]
                .into_iter()
                .try_for_each(|it| self.judge(it))?;
        }
        if are_logits && !is_trusted {
            self.judge(collar::of_zeros(&self, &image, window)?)?;
        }
        let is_unsettled = is_called_alpha && !is_trusted && !is_seen_whole && matches!(last.verdict(), Verdict::Open);
        let is_opaque = self.view.alpha.is_none() && self.header.doubts.has_yielding_files;
        Ok(self.viewed(View { alpha: is_unsettled.then_some(AlphaBand::Unsettled), is_opaque, ..View::default() }))
    }

    /// Refuses the probabilities of some scenes if one is a band of low bytes, and none shows that those are out of 255.
    pub(crate) fn check_shared_scale<'a>(scenes: impl Iterator<Item = &'a Raster>) -> Result<(), InputError> {
        let mut outcome = Ok(());
        for raster in scenes.flat_map(Raster::on_own_grids).filter(|it| it.header.bands == 1 && it.header.is_whole) {
            let (image, mut bytes) = (raster.opened()?, OneByte::new(&raster.header));
            if !raster.sample(&image, None, &mut [&mut bytes])? && bytes.verdict().lacks_scale() {
                raster.read_on(&image, &mut bytes)?;
            }
            if bytes.is_out_of_255() {
                return Ok(());
            }
            outcome = outcome.and(raster.judge(bytes.verdict()));
        }
        outcome
    }

    fn judge(&self, verdict: Verdict) -> Result<(), InputError> {
        if let Verdict::Mistaken(mistake) = verdict { Err(self.refusal(mistake)) } else { Ok(()) }
    }

    fn refusal(&self, mistake: Mistake) -> InputError {
        mistake.refusal(&self.place, &self.shown_bands())
    }
}
